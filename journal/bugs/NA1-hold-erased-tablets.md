# NA1, ZO3: A hold let tablets erase their packages

**Who found it.** Two model testers: one by reading, and one on a cluster (ZO3). No release had the hold.

**How it showed.** During a hold, a token that was issued or extended after the backup got 401. An upload grant without actions got 200, with the end of its access, and could record an erasure.

**Cause.** The hold was checked only after a token had passed, and an empty upload never reached that check.

**Fix.** `Principal.requireCredential` and `LockedTablets.readAccessState` check the hold first, unless the token is revoked or replaced.

**Cost.** A tablet whose token has really expired erases its packages only after the confirmation.

**Test.** `RestoredStateTest#onlyATokenThatIsKnownToHaveEndedIsUnauthenticatedDuringAHold`, which was seen to fail; `ProviderSignInTest#aRestoreThatMayLackRevocationsWaitsForItsConfirmation`.
