# A file without FTS sent the watermark

**Who found it:** a model tester.

**How it showed:** A file cut between batches exited with 0.

**Cause:** BTS cleared the one expected trailer.

**Fix:** Both are tracked, and FTS-1 is checked.

**Test:** `ImportWatermarkTest.aMissingFileTrailerWithholdsTheWatermark`.
