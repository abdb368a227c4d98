# JR9: RXE-12 `N/A` or `3 RF` quarantined its order

**Who found it:** A model tester saw it once on a node, and a model fixer repeated it in process. 0.4.0 stored such orders.

**How it showed:** The order was missing from the chart, with an item.

**Cause:** The fix of [XW3](XW3-refills-are-ignored.md) quarantines refills that it cannot read, and knew neither form.

**Fix:** `N/A` and `NA` count as blank, and `RF` as "refills". Other text, and `-1`, which may mean no limit, is still quarantined.

**Cost:** None known.

**Test:** `Hl7ReaderTest#readsAbbreviatedRefills`, seen to fail.
