# U2: A handover of leadership timed out (open)

**Who found it.** A run of `.ci/run`.

**How it showed.** `ReplicatedLogTest#aClaimVoidsOnlyEntriesThatMissedItEvenUnderAnotherLeader` failed in one of five runs: the
transfer to n0 timed out after 0.9 s, and n1 stayed leader. The size tests were running on the same disk, at a load average near
100.

**Cause.** Not established. `Leadership.handOver` makes one attempt, which a slow sync of the successor's term file could outlast.

**Fix.** Not attempted. The test is unchanged.

**Test.** None reproduces it.
