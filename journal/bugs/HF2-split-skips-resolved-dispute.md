# HF2: A split did not reopen a resolved dispute

**Who found it.** A model tester, on three nodes.

**How it showed.** A steward resolved a merged member's dispute. After the split, the revision was effective for both members without a flag.

**Cause.** The split skipped every stored item id.

**Fix.** It opens a further item with a numbered id, which a higher revision closes too.

**Test.** `SeparatedRecordTest#splitReopensAResolvedDisputeUntilAHigherRevision`.
