# IB1: After a split, a source could not reverse its death report

**Who found it.** A model, with a seeded test of repeated merges and splits.

**How it showed.** B was merged into a member with a steward's death. B's source reported a death, B was split off, and the
source's reversal left B dead and without alerts.

**Cause.** The report was marked as redundant beside the steward's death, and kept that mark when it became the only reason for
B's.

**Fix.** A report becomes effective whenever a death comes to rest on it: in a split, and when another source reverses its own.

**Test.** `SplitTest#deathReportedBesideAnotherPersonsCanBeReversedAfterTheSplit`,
`#reportThatSucceedsAReversedOneLeavesInASplit`.
