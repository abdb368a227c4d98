# SB1: A node with a replaced secret won a tie

**Who found it.** A model tester, in [OA6](OA6-configure-reverts-secret.md)'s fix.

**How it showed.** With n3 dead, n1 became ready with an old `clusterSecret` beside n2, and accepted ended tokens.

**Cause.** Of two groups of equal size, that of the first member served.

**Fix.** Only a group that is already serving wins a tie. If neither is, both wait for the operator, since neither can tell which secret is current. The tester's script expects service in that state, and so still fails its second half.

**Test.** `ReportDecisionsTest#onlyTheClusterSecretOfMostNodesServes`.
