# A partial export set the watermark

**Who found it:** a model tester.

**How it showed:** `_type` and a late `_since` made a source current.

**Cause:** The request's query was discarded.

**Fix:** Filters, groups and gaps withhold it. A source that is one filtered export needs `--watermark`. Parameters in a POST body cannot be seen.

**Test:** `ImportWatermarkTest.anExportSetsTheWatermarkOnlyIfItLeavesNoGap`.

**Since 0.4.0:** fixed, and the tests replaced, as [file-completeness](../file-completeness.md) describes.
