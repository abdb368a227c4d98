# SC3: A sole voter puts a replaced secret in force alone

**Who found it.** A model tester, on the fix of SB1.

**How it showed.** With two nodes, while the other was paused.

**Cause.** The topology did not record replaced secrets.

**Fix.** It lists their fingerprints, and such a secret needs a majority of all nodes.

**Test.** `ReportDecisionsTest.soleVoterDoesNotRestoreAReplacedSecretAlone`.
