# SC2: A dead node's last report puts a replaced secret in force

**Who found it.** A model tester, on the fix of SB1.

**How it showed.** One running node of three restored the secret, and ended tokens could write.

**Cause.** `SecretAgreement` counted unreachable nodes towards a new secret.

**Fix.** Only reachable nodes count towards it.

**Test.** `ReportDecisionsTest`, which had asserted the faulty count.
