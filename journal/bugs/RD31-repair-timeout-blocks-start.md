# RD31, RC34: A repair whose read always timed out kept every node from serving

**Who found it:** a model, reading the code.

**How it showed:** Nodes repair the splits of earlier releases before they serve. A chart read that timed out counted as an outage, and was retried for ever.

**Cause:** The status 503 does not tell a partition that is down from one read that is too slow.

**Fix:** After such a failure, the repair reads one key of every partition. If that fails too, it is an outage, and the start waits. After three failures beside partitions that answer,
both people are flagged, as for any other failure.

**Cost:** Under heavy load at the first start, a record that could have been restored may be left to a steward.

**Test:** `SplitAfterUpgradeTest.aChartWhoseReadsAlwaysTimeOutFlagsBothPatientsAndReturns`. It was not shown on a cluster: no chart within the limits is slow enough.
