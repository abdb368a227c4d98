# LG5: A cancellation after a resent admission was ignored

**Who found it:** a model tester.

**How it showed:** An A01 with a new MSH-7 and an update arrived before the A11, which had no effect and opened no item.

**Cause:** The fix of LE7 compares times of sending, and the directory has only the latest version's recorded time.

**Fix:** The cancellation is quarantined.

**Open:** a late A11 between two equal admissions of an updated visit cancels it without an item. Equal admissions share one instance, so telling them apart needs a new stored field.
Expected to fail: `RecordHistoriesTest#aLateCancellationBetweenEqualAdmissionsOfAnUpdatedVisitIsFlagged`.

**Test:** `RecordHistoriesTest`, "a cancellation that may follow a resent admission is flagged".
