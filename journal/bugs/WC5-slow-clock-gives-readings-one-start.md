# WC5: A slow clock gives repeated readings one start (open)

**Who found it:** a model tester, on a cluster. [SYNC6](SYNC6-finding-under-wrong-clock.md)'s fix caused it, and [ZH1](ZH1-slow-clock-reverses-findings.md)'s extended it to clocks that are under 5 minutes slow.

**How it showed:** Just after a download, a tablet that was two minutes slow recorded 75 kg and then 70 kg. The chart listed 75 first, and `heart-failure-weight` fired. With a right clock it listed 70 first, and the rule was clear.

**Cause:** Every start before the package's issue is raised to that issue. The chart and the rules do not order equal starts by their actions.

**Not undone:** The earlier bugs omitted a finding or reversed "taking" and "not taking", which silenced an alert. Here the chart shows both readings.

**Options, untried:** Add the action's sequence to the raised start as microseconds, or order findings with equal starts as they were recorded, in the chart and in the rules.

**Test:** `FindingReviewTest.aSlowClockLeavesTheLaterReadingNewer`, a known issue.
