# O10: A node that was not ready refused a user's status request (partly open; the rest has no fix)

**Who found it.** A model tester.

**How it showed.** A voter that had restarted beside a dead one answered a user's `GET /v1/status` with 503, and its `cireda_unreachable_nodes` was 0.

**Cause.** Both the users and the members are in the catalog, which was closed. [K52](K52-lagging-revocation.md)'s fix then refused users on every node that was not ready.

**Fix.** Without a catalog the gauge counts the voters. A node that is not ready lets a ready one check the token against the log, so users get its status while it replays,
copies its catalog or waits to be added. While the log is [full](S10-log-never-truncated.md), a voter checks it instead; only `PeerAuthenticatorTest` covers that.

**Why a node that reaches no quorum has no fix.** Cut a node off, and compare a run in which the others then acknowledge a revocation with one in which they do not.
The node sees the same in both, so it answers the valid token only if it answers the revoked one, which is K52. A lease moves the refusal but does not remove it. Acknowledging a
revocation only once every node has it would make one dead node prevent all revocations. A voter that has crashed beside a dead one is in the same position: its disk may be an old one, from before a revocation that only those two stored.
So the user gets 503 with `waitingFor`, and `adminToken`, which the log cannot revoke, gets the status.

**Test.** `TwoNodeStatusTest#nodeWithoutACatalogGivesItsStatusToAUserUntilTheRevocation`, `OperationsTest.restartedVoterExplainsItsWaitAndServesOnceAnOperatorVouches`.
Expected to fail: `TwoNodeStatusTest#userReadsTheStatusOfANodeWithoutAQuorum`.
