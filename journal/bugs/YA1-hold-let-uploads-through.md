# YA1: A held cluster applied the uploads of replaced tokens and of upload grants

**Who found it:** a model tester. No release had the hold.

**How it showed:** A tablet was reassigned before a backup, and revoked after it. While the restored cluster waited for its confirmation, the earlier token uploaded a decision, which was applied.

**Cause:** Only `Principal.requireCredential` checked the hold. A token that a reassignment replaced, a relay and an upload grant do not pass through it.

**Fix:** `Snapshot.authenticateUploader`, which all three use, checks it too. They get 503, and the tablet keeps its actions.

**Test:** `RestoredStateTest.aHoldRefusesTheUploadsOfAReplacedTokenAndOfAGrant`.
