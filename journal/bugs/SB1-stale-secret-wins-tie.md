# SB1: A node with a replaced secret won a tie

**Who found it.** A model tester, in [OA6](OA6-configure-reverts-secret.md)'s fix.

**How it showed.** With n3 dead, n1 became ready with an old `clusterSecret` beside n2, and accepted ended tokens. After a first fix, neither served.

**Cause.** Nodes only compared their reports, so in a tie nothing showed which secret was current.

**Fix.** The topology records the fingerprint of the secret in force, and only nodes with that secret serve. The leader records another when the largest group of members has it and includes
most voters. An upgraded or restored cluster gets its first record in the same way.

A sole voter that starts with a new secret while its second node is down is such a group: that is also how an operator changes the secret.

**Test.** `TwoNodeStatusTest#currentSecretServesAfterBothNodesRestartWithDifferentOnes`, `ReportDecisionsTest#onlyTheClusterSecretOfMostNodesServes`
and `voterWithAReplacedSecretDoesNotServeBeforeTheOthersReport`.
