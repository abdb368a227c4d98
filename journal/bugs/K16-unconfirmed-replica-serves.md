# K16: A replica serves a wrong replay while no other can (partly open; the rest has no fix)

**Who found it.** A model tester.

**How it showed.** A replay of an entry that was altered under a valid checksum changed an as-of answer.

**Cause.** With no other replica there was no digest to compare.

**Fix.** Every 50 ms a node writes the digests of its serving stores to `stores/digests`, without a sync. A replay that reaches that commit with
another digest is in dispute until a peer agrees with it, also after further restarts. The cost: without a peer, that store waits for an operator.
A write per commit was rejected, because it puts a system call that can block into every apply.

**What has no fix.** An entry that this replica had not applied before, or whose record a power loss or those 50 ms omitted. The node then holds one
copy of the entry and one result. A run in which that result is wrong equals, for the node, a run in which it is right, and in which one replica must
suffice. The fault is outside assumption A1.

**Tried.** A reopened replica whose peers are all unreachable stayed unconfirmed. The expected failure then passed, because that replica never serves: a partition
would need two replicas after any restart, against the promise that one suffices.

A prototype also let a replay compare itself with a peer's digest in the log. In the simulation it refused the wrong answer only if that digest was logged after the entry.
The expected failure, in which no peer has applied the entry, still failed. One peer's wrong digest stopped a correct replica, so two would have to agree first. It was not kept.

**Test.** `SupervisionSimulationTest.replayThatContradictsWhatTheNodeServedDoesNotAnswerAlone`.
Expected to fail: `wrongReplayDoesNotAnswerWhileNoOtherReplicaIsReachable`.
