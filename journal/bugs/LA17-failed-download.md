# A failed download advanced the watermark

**Who found it:** a model tester.

**How it showed:** An error reply, or one page of several, made a source current.

**Cause:** `OperationOutcome` and `link` were ignored.

**Fix:** An error outside a bundle, or a next link in an import without any last page, withholds it.

**Test:** `ImportWatermarkTest.aFailedDownloadWithholdsTheWatermark`.
