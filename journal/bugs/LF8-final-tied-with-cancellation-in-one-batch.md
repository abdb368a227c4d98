# LF8: A final with the report time of a cancellation in its batch was dropped

**Who found it:** a model tester.

**How it showed:** A final, OBR-25 `X`, and a new final with the cancellation's OBR-22 gave no fact and no item in one file, but an item when imported separately.

**Cause:** The check of LE2 leaves versions with one OBR-22 to the comparison of sendings, which does not see a prefix retraction of the same batch.

**Fix:** Such a version is quarantined, unless it repeats a stored one.

**Test:** `RecordHistoriesTest.recordsOfOneBatchGiveTheirFacts`, "a new final with the report time of its order's cancellation is flagged".
