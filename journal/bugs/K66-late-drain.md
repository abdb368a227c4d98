# K66: A resent drain undid a later add

**Who found it.** A model tester.

**How it showed.** The node was draining again.

**Cause.** Changes of nodes ignored `Idempotency-Key`.

**Fix.** The topology entry records the request's id in the catalog, also if it changes nothing.

**Test.** `OperationsTest.neitherALateDrainNorARefusedRemovalChangesANode`.
