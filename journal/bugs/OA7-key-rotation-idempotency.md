# OA7: A key rotation ignored `Idempotency-Key`

**Who found it.** A model tester, on 0.2.0.

**How it showed.** A resend was applied again.

**Cause.** The route did not pass the request id.

**Fix.** It does.

**Test.** `AccessRecordTest#resentKeyRotationRepeatsItsAnswer`.
