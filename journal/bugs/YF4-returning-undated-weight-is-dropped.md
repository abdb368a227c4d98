# YF4: An undated weight that returns to an earlier value is dropped

**Who found it:** a model tester, in the fix of [XW1](XW1-undated-weight-repeats.md).

**How it showed:** ADT messages without OBX-14 reported 83, 80 and 83 kg, the last two a day apart. `heart-failure-weight` stayed clear, without an item. With 83.1 kg it fires.
Without PV1-19, a weight of 200 days earlier had the same effect.

**Cause:** `ResultSegments` keys such a result by its visit, code and value, and the first message dates it. All messages without a visit number share one key.

**Status:** Open. A value should count as a repeat only if it equals the one before it in the visit, which needs a log of the visit's values in the order of their messages.

**Test:** `OpenRecordIssuesTest`, as a known issue.
