# One quarantine item ended the watermarks of a Bulk Data feed

**Who found it:** a model tester.

**How it showed:** The source stayed stale after the item was resolved.

**Cause:** The fix of K26 compared `_since` with the held watermark.

**Fix:** A source shows its `statedWatermark` while it is held, and the import compares with that.

**Test:** `ImportWatermarkTest.anExportContinuesFromAWatermarkThatAnItemHolds`.
