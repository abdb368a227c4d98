# LOG3: Each restart began an outage's first 5 minutes again

**Who found it.** A model tester.

**How it showed.** Over 5 minutes after one voter's loss, a second crash of another needed a vouch.

**Cause.** Each run measured the silence from its own start.

**Fix.** Replies to polls state for how long each voter has been silent. A run that has never reached that voter adopts the longest.

Keeping an inherited exclusion without a lease was rejected. It misses a restart within the first 5 minutes, and would drop the lease after any graceful stop.

**Test.** `ProtocolModelTest.runningMajorityCommitsAfterEachToleratedSequence`, which the mutant `OUTAGE_STARTS_WITH_RUN` fails.
