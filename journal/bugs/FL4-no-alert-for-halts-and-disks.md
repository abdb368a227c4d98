# FL4: No alert covered an unserved partition, a suspended member or low disk space

**Who found it.** A model tester, by reading `docs/alerts.yaml`.

**Cause.** Nodes stay ready in all three states, and only the status named them.

**Fix.** Three gauges and three alerts.

**Test.** `HaltedSyncTest.haltedPartitionIsCountedInTheMetrics`, `NodeFaultReadinessTest.nearlyFullDiskRefusesCopiesAndIsNamedInTheStatus` and `SuspensionTest` read the gauges. `PrometheusTest` checks only the syntax of the three rules.
