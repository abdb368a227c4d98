# HG4: A withdrawal flagged a row that was already superseded

**Who found it.** A model tester, on the fix of HF1, which caused it.

**How it showed.** A member with two ids and no merge stayed `cannotAssess`.

**Cause.** Any lower revision under the other id counted.

**Fix.** Without a merge, only the highest one does.

**Test.** `SeparatedRecordTest#withdrawalDoesNotFlagASupersededRevisionOfAnUnmergedMember`.
