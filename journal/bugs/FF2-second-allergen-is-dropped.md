# FF2: A second allergen in one segment was dropped

**Who found it:** a model tester, as a lead.

**How it showed:** `AL1|1||pen~sulfa` loaded only the first, without an item.

**Cause:** The field may not repeat, so only its first repetition was read.

**Fix:** The first is loaded, and an item flags the rest. DG1, IAM and PR1 are treated alike.

**Test:** `RecordHistoriesTest` with `withdrawal-histories.txt`.
