# K68: `nodes add` returned before the node had replicas

**Who found it.** A model tester.

**How it showed.** With one node down, the new one got none. `remove` left its node in `definition.json`.

**Cause.** No partition with a replica down was rebalanced, and only `add` recorded the members.

**Fix.** A partition is rebalanced while most of its replicas serve, which can copy a replica twice when the dead node is removed next. `remove` records the members.

**Test.** `PlannerTest.addedNodeGetsItsShareWhileAnotherIsDown`. `GrowthTest.deadSecondNodeDoesNotBecomeAVoter`.
