# K4: A store of another fork passed as the log's own

**Who found it.** A model developer, by running what the journal had recorded.

**How it showed.** Two nodes ran with their clocks an hour behind the log's time. The sole voter was rolled back and took other writes. n2 kept its store of the lost fork,
the two replicas came into dispute, and neither answered. No answer had the lost fork's fact. With right clocks, n2 replaced its store.

**Cause.** Behind the log's time, each entry adds 1 µs, so both forks had the same system time at each index.

**Fix.** A leader whose clock is behind the log at the start of its term skips a random time, up to its lag and at most 100 ms. Two such forks still agree with a probability
of 1 in 100,000, and the digests then find them, as in this run. A random id per term would have needed a new format for stores and snapshots.

**Test.** `ClockFaultTest.forksOfALogHaveDifferentTimesWhileTheClockIsBehind`.
