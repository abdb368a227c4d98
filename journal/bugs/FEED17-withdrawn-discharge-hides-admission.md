# FEED17: A withdrawn discharge hid its late admission

**Who found it:** a model tester.

**How it showed:** After a steward withdrew a discharge without a start, its admission was neither effective nor disputed.

**Cause:** A rejection was checked only against the arrival of the record's latest event, and the admission is an earlier one.

**Fix:** It is checked against every event that has stated the record's content.

**Test:** `RowLogTest`.
