# Items were replayed in the order of their digests

**Who found it:** a model tester.

**How it showed:** A link was replayed after its unlink.

**Cause:** All MLLP items have the same file and line.

**Fix:** Items are sorted by system time, then line, and an import commits them in input order.

**Test:** `QuarantineItemTest.itemsAreReplayedInTheOrderOfTheirArrival`.
