# K66: A resent drain undid a later add

**Who found it.** A model tester.

**How it showed.** The node was draining again.

**Cause.** Changes of nodes and unscheduled access ignored `Idempotency-Key`.

**Fix.** The topology entry records the request's id in the catalog, also if it changes nothing. Unscheduled access uses the id too.

**Test.** `OperationsTest.neitherALateDrainNorARefusedRemovalChangesANode`. `LateAttemptTest.resentUnscheduledAccessIsAppliedOnce`.
