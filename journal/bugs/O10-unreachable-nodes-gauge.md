# O10: A node that was not ready refused a user's status request

**Who found it.** A model tester.

**How it showed.** A voter that had restarted beside a dead one answered a user's `GET /v1/status` with 503, and its `cireda_unreachable_nodes` was 0.

**Cause.** Both the users and the members are in the catalog, which was closed. [K52](K52-lagging-revocation.md)'s fix then refused users on every node that was not ready.

**Fix.** Without a catalog the gauge counts the voters. A node checks a token against the log as soon as its catalog follows the log, and otherwise asks a peer whose catalog does.
So users get the status while no node is ready: during a replay on all nodes, with a partition in dispute, or with a [full log](S10-log-never-truncated.md).
Without a quorum the reply has status 503, but every field that the manual promised for that state: `waitingFor`, `warnings`, `settled`, `clockSkewMillis` and each node's `health`.
The cost: a token whose revocation has not reached the node can read those fields too.

**Why a node that reaches no quorum has no fix.** Cut a node off, and compare a run in which the others then acknowledge a revocation with one in which they do not.
The node sees the same in both, so it answers the valid token only if it answers the revoked one, which is K52. A lease moves the refusal but does not remove it. Acknowledging a
revocation only once every node has it would make one dead node prevent all revocations. A voter that has crashed beside a dead one is in the same position: its disk may be an old one, from before a revocation that only those two stored.
So only `adminToken`, which the log cannot revoke, gets 200.

The reproduction also expects that voter to accept a user's vouch. A vouch does harm only on an old disk, and an old disk is what can lack the revocation.
Checking the token against that disk and the third voter would therefore admit a revoked token in exactly the harmful case.

**Test.** `TwoNodeStatusTest#nodeWithoutACatalogGivesItsStatusToAUserUntilTheRevocation`, `userReadsTheStatusWhileTheLogCommitsAndNoNodeIsReady`,
`nodeWithoutAQuorumGivesAUserItsDiagnosis`, `OperationsTest.restartedVoterExplainsItsWaitAndServesOnceAnOperatorVouches`.
Expected to fail: `TwoNodeStatusTest#userReadsTheStatusOfANodeWithoutAQuorum`.

**Since 0.3.0.** See [the later decision](../sync-and-access-gaps.md).
