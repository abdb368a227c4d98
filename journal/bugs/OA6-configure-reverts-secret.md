# OA6: `cluster configure` put a replaced secret back

**Who found it.** A model tester.

**How it showed.** An ended token worked again on one node.

**Cause.** Each `node.json` was overwritten from the definition.

**Fix.** Commands refuse when the two differ. Nodes still do not compare their secrets with each other.

**Test.** `ConfigureCommandTest.replacedSecretIsNotOverwritten`.

**Still open.** A node with a different `clusterSecret` becomes ready without a warning.
Expected to fail: `TwoNodeStatusTest#nodeReportsThatItsClusterSecretDiffers`.
