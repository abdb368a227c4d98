# SB3: Repeating an interrupted growth failed once the first node had stopped

**Who found it.** A model tester, on the fix of OB2.

**How it showed.** On one machine, the repeated `nodes add` tried to connect for 2 minutes and exited with 1.

**Cause.** The command asked for the cluster's status before it started any node.

**Fix.** On one machine, `add` first restarts each node that still runs the earlier history, starts the named nodes that are already in the definition,
and starts all others if most voters are down. So `add` also starts a stopped cluster.

**Test.** `GrowthTest.repeatedCommandRestartsTheNodesOnOneMachine`.
