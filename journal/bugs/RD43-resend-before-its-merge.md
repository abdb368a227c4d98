# RD43: A result that is resent before its merge needs a steward

**Who found it:** a model, while writing the [withdrawal policy](../withdrawal-policy.md).

**How it showed:** A result is sent under one patient id, and again under the surviving id before the A40. Both copies stay effective, with an item that the merge does not close.

**Cause:** Two people can have equal results, so the copies are two records. A merge compares claims and row logs again, but not results.

**Fix:** None; it is open, and no code was tried. Only closing the item would be worse: a later correction would reach one copy, and leave the other effective without a flag. A fix must join the two records at the merge, in a way that a split can undo, and splits restore only a record that kept its id.

**Cost:** None.

**Test:** `OpenRecordIssuesTest#aResultThatIsResentBeforeItsMergeNeedsNoSteward`, a known issue.
