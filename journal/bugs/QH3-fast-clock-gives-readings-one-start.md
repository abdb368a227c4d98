# QH3: A fast clock gave repeated readings one start

**Who found it:** a model tester, on a cluster, as the counterpart of [WC5](WC5-slow-clock-gives-readings-one-start.md).

**How it showed:** A client whose clock was ahead recorded 75 kg and then 70 kg, and uploaded both in one sync. The chart listed 75 first, and `heart-failure-weight` fired.

**Cause:** Every start after the sync was lowered to the sync's time. The chart and the rules do not order equal starts by their actions.

**Fix:** From engine version 5, the sync's last finding for a chart starts at the sync, and each earlier one a microsecond per sequence number before it, but not before its package.
A filing takes that start from the finding's marker. A start that is not after the sync is unchanged.

**Rejected:** Bounding every start in that way would also move those of a right clock.

**Limit:** Readings that 0.4.0 stored keep their equal starts. The upgrade could revise them, which was not built.

**Cost:** A finding that the clock dates within those microseconds before the sync is not lowered, and can follow the later ones.

**Test:** `FindingReviewTest.aFastClockKeepsTheOrderOfFindings`, of which both cases with one sync were seen failing.
