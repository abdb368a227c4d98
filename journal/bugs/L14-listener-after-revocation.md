# A revoked source's listener still recorded deaths and merges

**Who found it:** a model tester.

**How it showed:** Both were answered `AR`, and applied.

**Cause:** With `--enroll` they used the admin's token first.

**Fix:** The source's token is checked before each frame and each such request, at one read each. A request in flight at the revocation can still commit.

**Test:** `ListenerTest.aRevokedSourceEnrolsNobody`.

**Since 0.3.0.** See [the later decision](../sync-and-access-gaps.md).

**The audit record (L14).** A vouch, compaction or backup had none if its node was not ready, or if its user was revoked before the record. `PendingAudit` now commits it whoever has been revoked, and keeps it in a file until the node is ready: `WriteAuditTest#aVouchIsAuditedOnceItsNodeIsReady`, `#anOperationIsAuditedAlthoughItsUserIsRevokedMeanwhile`.
Such an operation can still start after a revocation that is acknowledged while its request is in flight. Its token is confirmed by the log after the request arrives, so the operation is ordered before that revocation, like any concurrent write.
