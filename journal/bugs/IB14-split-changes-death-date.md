# IB14: A split can choose another of the reported dates of death

**Who found it.** A model tester, with a fuzzer of merges and splits.

**How it showed.** The member was deceased either way.

**Cause.** Each step took the date of the reports that it moved, and a later step left it.

**Fix.** `DeathHistory` replays the reports of each side in their order. Reports from before 0.3.0 have no order, and keep the
former date.

**Test.** `RepeatedSplitTest#splitInTwoStepsKeepsTheDateOfDeath`, `SplitControlTest`.

**Since 0.4.0.** The remainder is flagged: see [split-targets-and-placeholders.md](../split-targets-and-placeholders.md).
