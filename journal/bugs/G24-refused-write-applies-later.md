# G24: A refused write applies through a delayed attempt

**Who found it.** A model.

**How it showed.** A write gets 409. Once the conflict has gone, a delayed attempt with the same `Idempotency-Key` and body applies it.

**Fix.** None; the bug is open.

**Test.** Expected to fail: `ResentStatementTest#delayedAttemptOfARefusedWriteIsNotApplied`.
