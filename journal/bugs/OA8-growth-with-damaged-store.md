# OA8: Growth with a damaged store on the voter stopped the cluster

**Who found it.** A model tester.

**How it showed.** The voter exited at each start, although the second node had the store.

**Cause.** The old history ends from the voter's stores alone.

**Fix.** `nodes add` first calls `POST /v1/admin/growth`, which verifies them while a copy is possible. Damage between that and the restart is not covered: assumption A2 requires a sole voter to keep its own disk.

**Test.** `GrowthTest.soleVoterRepairsItsStoresAndEndsItsHistoryBeforeTheRestart`.
