# A pause of 1 s restarted every dead-node timeout

**Who found it.** A model tester, by reading the code.

**How it showed.** A leader that paused once every few minutes would never replace a dead node.

**Cause.** After its own pause or an election, a node forgot the silence before it.

**Fix.** It omits only the pause, and then gives every node 5 s to report.

**Test.** `ReportDecisionsTest.nodeBecomesDeadAlthoughThisNodePausesEveryMinute`.
