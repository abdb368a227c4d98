# Truncated NDJSON sent the watermark

**Who found it:** a model tester.

**How it showed:** The watermark rose once the one cut record was repaired.

**Cause:** FHIR files were never checked for their end.

**Fix:** NDJSON needs its final line break; a file that a manifest counts, or lists as deleted, needs a complete last line.

**Test:** `ImportWatermarkTest.truncatedNdjsonWithholdsTheWatermark`.
