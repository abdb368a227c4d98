# IB11: The second step of a split into a new member restored a removed death

**Who found it.** A model tester, with a fuzzer of merges and splits.

**How it showed.** The living member lost every alert.

**Cause.** The report counted as made during the merge, because the new member was not recognized as the old one's successor.

**Fix.** The search for the start of the merge also ends at a member that is now merged into the target.

**Test.** `RepeatedSplitTest#secondStepOfASplitIntoANewMemberRestoresNoRemovedDeath`.
