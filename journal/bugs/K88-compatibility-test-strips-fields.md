# K88: The compatibility test could not see changed history

**Who found it.** A model reviewer, reading 0.2.0.

**How it showed.** With seven ungated rule fixes, the replay tests passed while an earlier answer gained an alert.
`CompatibilityTest` also removed added fields before it compared most answers.

**Cause.** The fixtures held only inputs that their release decided rightly.

**Fix.** Every as-of answer is now compared exactly. `cases.zip.zst` adds the logs of unchanged 0.1.0 and 0.2.0 nodes that ran the
reproductions of the rule, identity and feed bugs, with their imported files. Each node, with two partitions, answered the as-of
GET routes for every member at several times, and was then killed. The archive holds each log, those answers and the node's
throwaway secret; like any released fixture, it is never written again.

**Test.** `ReleasedCasesTest`, `CompatibilityTest`.
