# Any complete Bundle hid another search's missing page

**Who found it:** a model tester.

**How it showed:** The import sent its watermark.

**Cause:** It only required one Bundle without a `next` link.

**Fix:** Each `next` link needs a page: one with that `self` link, with none, or with a `previous` link. Servers need not repeat a URL exactly, so pages are counted, not chained. A failed `OperationOutcome` also counts as an entry.

**Test:** `ImportWatermarkTest.aSearchSetsTheWatermarkOnlyWithItsNextPage`.
