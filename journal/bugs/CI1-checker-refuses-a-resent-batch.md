# CI1: The checker refused the time of a resent batch

**Who found it:** CI, once, in `IncrementalSyncTest`.

**How it showed:** Ten batches got `REAL_TIME_ORDER` within one second, all from one gateway. That run's history was not kept.

**Cause:** Since the fix of [RD38](RD38-resent-batch-is-applied-again.md), a resent batch has its first attempt's time, as the manual promises for every keyed write. The checker still expected batches to be applied again, so a hedge after a slow reply looked like a violation. That these ten were hedges is inferred: 12 runs with paused nodes did not repeat it, and a lost reply repeats it at will.

**Fix:** Batches follow the checker's rule for other writes: an earlier time needs an equal attempt with an unknown outcome, or one still in flight, that began before that time.

**Cost:** None known.

**Test:** `LateAttemptTest.batchThatIsResentAfterALostReplyHasItsFirstTime` on a cluster, and `CheckerTest.allowsOriginalTimeForResentBatchOnlyAfterUnknownOutcome`; both seen failing.

**Second reader:** a model that did not write the change found it right, and left it. The excuse needs the same route and bytes and an attempt that began before the stated time, and a refused attempt gives none. Only keys in the history could make it stricter: one unknown attempt now excuses every equal batch.
