# OA6: `cluster configure` put a replaced secret back

**Who found it.** A model tester.

**How it showed.** An ended token worked again on one node.

**Cause.** Each `node.json` was overwritten from the definition, and nodes did not compare their secrets.

**Fix.** Commands refuse when the two files differ. Nodes report a fingerprint of their secret, and one that differs from the largest group's is not ready and says so.
The cost: in a change of the secret, the first restarted node serves only once most nodes have it.

**Test.** `ConfigureCommandTest.replacedSecretIsNotOverwritten`, `TwoNodeStatusTest#nodeReportsThatItsClusterSecretDiffers`, `ReportDecisionsTest#onlyTheClusterSecretOfMostNodesServes`.
