# K75: Members stayed pending for more than two minutes

**Who found it.** A model developer, while [investigating](../investigations-tests.md) a poll's result.

**How it showed.** Two of 32 members without a visit were pending for 151 and 288 s, in partitions that never fell quiet.

**Cause.** Most of the original report was the poll's fault, but reading found two ways past the 2 minutes. Each change of a partition's driver,
as when a node lags by 100 ms, restarted the deadline of its sweep, without bound. And a step whose proposal failed dropped its members
until the next sweep. Which of them hit those two members was not recorded.

**Fix.** A deadline outlives a change of the driver, and a node sweeps a partition at once when it first drives it. A failed step's members
return to the queue.

**Test.** `RecomputeQueueTest`.
