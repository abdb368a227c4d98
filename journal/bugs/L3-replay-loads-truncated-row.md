# A replay loaded a truncated value

**Who found it:** a model tester.

**How it showed:** eGFR 105, cut to 10, was loaded by `quarantine replay`.

**Cause:** The item's content looked complete.

**Fix:** An item whose cause says that it may be truncated needs `--file`. This covers the items of earlier releases.

**Test:** `QuarantineItemTest.aTruncatedRowIsNotReplayedUnchanged`.
