# CI2: A stall counted as time without a leader

**Who found it:** a model reviewer, reading the fix of [LOG5](LOG5-ready-without-a-leader.md) after `OutboundConformanceTest` had once got `notReady` from a sole node.

**How it showed:** Only that once, and this cause is not proven: 90 pauses of 0.7 to 1.1 s did not make a sole node unready. A catalog that lags by 2 s on starved CPUs does so by design, which is why `TestNode` repeats such a request.

**Cause:** The 0.5 s were timed from the last sample with a leader, so one sample without one sufficed after a stall.

**Fix:** `LeaderContact` times them from the first sample without a leader.

**Cost:** A node without a route to the leader stays ready for 0.1 s longer.

**Test:** `LeaderContactTest`. It was not run against the earlier code, which had no seam for it.

**Second reader:** a model that did not write the change found `TestNode`'s repeat weaker than needed: it was silent and unlimited, so a node that lost its readiness after every write would have passed. Each such period is now printed, and the sixth of one node fails the test. A single short loss still passes, because a refusal does not say whether starved CPUs caused it.

After 0.5.0 that repeat was removed: `TestNode` fails at the first `notReady`.
