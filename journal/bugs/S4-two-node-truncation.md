# S4: The log was truncated past the sole voter's stores

**Who found it.** A model tester.

**How it showed.** After a crash of both nodes and the loss of the second's disk, nothing was readable.

**Cause.** The flush of either replica allowed a truncation.

**Fix.** A sole voter keeps what its own stores have not flushed, even beyond `logRetentionMiB`.

**Test.** `ReportDecisionsTest.logIsKeptUntilTheSoleVoterHasFlushedIt`.
