# A ZWM passed a truncated file

**Who found it:** a model tester.

**How it showed:** The watermark rose although another file of the import was cut off.

**Cause:** Truncation counted only with `--watermark` or a manifest.

**Fix:** At a file without a final line break, the import scans its HL7 files for a `ZWM`, and then treats the file as with `--watermark`.

**Test:** `ImportWatermarkTest.aTruncatedFileWithholdsAnotherFilesWatermarkSegmentAndItsLastValue`.
