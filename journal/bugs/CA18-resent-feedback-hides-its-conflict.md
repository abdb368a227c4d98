# CA18: Resent CDS Hooks feedback hid its conflict

**Who found it:** a model tester.

**How it showed:** After a lost reply, the resend got 200 with no result, although the action was superseded.

**Cause:** `FeedbackRecorder` dropped the items that were already saved.

**Fix:** The reply has one result per item, and a repeat has its first verdict.

**Test:** `CdsHooksTest`, whose resend now expects the first verdicts instead of none.
