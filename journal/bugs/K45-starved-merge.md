# K45: A starved merge kept its store's merge lock

**Who found it.** A model tester, from what the journal and the manual of 0.2.0 recorded.

**How it showed.** With saturated CPUs, a merge at `SCHED_IDLE` got 0.3% of one, while overdue merges and manual compactions
waited.

**Cause.** A thread cannot leave that policy without privileges.

**Fix.** All merge threads now have the overdue thread's priority: requests preempt them, but they keep a fifth of a normal share.
Merges thus run earlier under load; the effect on sync latency was not measured. One bulk batch or drain can still finish at idle
priority, without a store's lock.

**Test.** `CompactionThreadsTest`.
