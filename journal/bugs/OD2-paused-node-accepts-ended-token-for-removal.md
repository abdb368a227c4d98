# OD2: A node that was paused across a change of the secret let an ended token remove a node

**Who found it.** A model tester, in the fix of [SC1](SC1-paused-node-accepts-ended-token.md).

**How it showed.** The resumed node answered 200 to `DELETE /v1/admin/nodes/n2`.

**Cause.** SC1 covered only proposals. Changes of nodes, and reads without an audit record, depended on the readiness.

**Fix.** A node compares its secret with the topology after each request's barrier, and with the topology from which it derives a change of nodes.

**Test.** `SupervisionSimulationTest#nodeWithAReplacedSecretCannotReadOrChangeTheNodes`.
