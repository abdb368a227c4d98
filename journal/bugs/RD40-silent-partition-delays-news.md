# RD40, RC47: A silent partition delayed the news of all others

**Who found it:** a model reviewer.

**How it showed:** For about 7 s after any partition lost its replicas, no long poll got its signal.

**Cause:** One read covered all partitions, and waited for the slowest until that counted as halted.

**Fix:** Each partition is scanned by a task of its own. A tick waits 250 ms for them, and a later tick reports the rest.

**Cost:** One read per partition and tick instead of one per node.

**A slow scan:** Its news was reported only once system time advanced. A poll now compares a count of the news instead. `RepeatedSyncTest.newsOfASlowScanIsReportedWithoutALaterEntry` failed without that; it was not shown on a cluster.

**Still open:** A poll on a paused node gets no answer until its timeout. Only a second poll on another node, or a heartbeat each second, could meet the promise. The first doubles the connections, of which a node keeps 16,384,
and a browser cannot choose a node. The second keeps every tablet's radio on. Neither was built. Expected to fail: `NewsPollTest.aPausedGatewayDelaysNoNews`.

**Test:** `RepeatedSyncTest.aPartitionThatIsNotYetHaltedDelaysNoOtherNews` and `aScanThatNeverEndsDelaysNoOtherNews`.
