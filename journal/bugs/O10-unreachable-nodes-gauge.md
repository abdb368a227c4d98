# O10: A node without a catalog counted no unreachable nodes

**Who found it.** A model tester.

**How it showed.** `cireda_unreachable_nodes` was 0 on a voter that had restarted beside a dead one.

**Cause.** It counted the members, which the catalog lists.

**Fix.** Without a catalog it counts the voters.

**Test.** `OperationsTest.restartedVoterExplainsItsWaitAndServesOnceAnOperatorVouches`.

**Still open.** A node without a quorum answers a user's `GET /v1/status` with 503, because it cannot check for revocation. A fix must not reopen K52.
Expected to fail: `TwoNodeStatusTest#userReadsTheStatusOfANodeWithoutAQuorum`.
