# WC5: A slow clock gave repeated readings one start

**Who found it:** a model tester, on a cluster. [SYNC6](SYNC6-finding-under-wrong-clock.md)'s fix caused it, and [ZH1](ZH1-slow-clock-reverses-findings.md)'s extended it to clocks that are under 5 minutes slow.

**How it showed:** Just after a download, a tablet that was two minutes slow recorded 75 kg and then 70 kg. The chart listed 75 first, and `heart-failure-weight` fired.

**Cause:** Every start before the package's issue was raised to that issue. The chart and the rules do not order equal starts by their actions.

**Fix:** The raised start is the issue plus one microsecond per sequence number, and at most the sync's time. Every reader then has the order of recording.

**Rejected:** Ordering equal starts in each reader would repeat one rule in the chart, the rules, the checker and both tablets.

**Cost:** Raised findings are ordered as they were recorded, also if a later one states an earlier start within those 5 minutes. One that the clock dates within those microseconds after the issue is not raised, and can precede them.

**Test:** `FindingReviewTest.aSlowClockKeepsTheOrderOfFindings`, seen failing.
