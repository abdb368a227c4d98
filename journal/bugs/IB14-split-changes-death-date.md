# IB14: A split can choose another of the reported dates of death

**Who found it.** A model tester, with a fuzzer of merges and splits.

**How it showed.** The member is deceased either way.

**Cause.** The first step takes the date of the reports that it moves, and the second leaves it. A report also outranks a merged
member's date from a steward.

**Fix.** Not attempted yet; the bug is open.

**Test.** Expected to fail: `RepeatedSplitTest#splitInTwoStepsKeepsTheDateOfDeath`.
