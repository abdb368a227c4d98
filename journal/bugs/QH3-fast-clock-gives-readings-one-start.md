# QH3: A fast clock gives repeated readings one start (open)

**Who found it:** a model tester, on a cluster, as the counterpart of [WC5](WC5-slow-clock-gives-readings-one-start.md).

**How it showed:** A client whose clock was ahead recorded 75 kg and then 70 kg, and uploaded both in one sync. The chart listed 75 first, and `heart-failure-weight` fired.

**Cause:** Every start after the sync is lowered to the sync's time. The chart and the rules do not order equal starts by their actions. Both tablets correct their clocks at each download, so it takes another client or a clock that is changed offline.

**Why it is open:** No fix was built, for lack of time. WC5's fix adds the sequence to a lower bound, and does not carry over to an upper one.
Untried: subtracting the number of the sync's later actions, which a filing and the upgrade would have to derive too.

**Test:** `FindingReviewTest.aFastClockLeavesTheLaterReadingNewer`, a known issue.
