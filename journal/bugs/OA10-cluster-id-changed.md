# OA10: `--set clusterId` was accepted after creation

**Who found it.** A model tester.

**How it showed.** The node failed at its next start.

**Cause.** The field was missing from the fixed ones.

**Fix.** It is refused.

**Test.** `ConfigureCommandTest.clusterIdIsFixed`.
