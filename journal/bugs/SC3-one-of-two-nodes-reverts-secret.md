# SC3: One of two nodes put a replaced secret in force again

**Who found it.** A model tester, in the fix of [SB1](SB1-stale-secret-wins-tie.md).

**How it showed.** The sole voter started with its earlier `node.json` while the second node was paused.

**Cause.** A replaced secret counted as a new one.

**Fix.** The topology keeps the replaced fingerprints. Returning to one needs a majority of all members.

**Test.** `ReportDecisionsTest#soleVoterDoesNotRestoreAReplacedSecretAlone`. The test and the tester's script fail without the fix, and pass with it.
