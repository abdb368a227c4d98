# SC2: A dead node's old report put a replaced secret in force again

**Who found it.** A model tester, in the fix of [SB1](SB1-stale-secret-wins-tie.md).

**How it showed.** Ended tokens could write again.

**Cause.** The leader counted an unreachable node's last report toward the majority.

**Fix.** Only reachable nodes count for a change.

**Test.** `ReportDecisionsTest#onlyTheClusterSecretOfMostNodesServes`, which had asserted the faulty count. The test and the tester's script fail without the fix, and pass with it.
