# A revoked source's listener still recorded deaths and merges

**Who found it:** a model tester.

**How it showed:** Both were answered `AR`, and applied.

**Cause:** With `--enroll` they used the admin's token first.

**Fix:** The source's token is checked before each frame and each such request, at one read each. A request in flight at the revocation can still commit.

**Test:** `ListenerTest.aRevokedSourceEnrolsNobody`.

**Since 0.3.0.** See [the later decision](../sync-and-access-gaps.md).

**Open.** An operation on a node that is not ready has no audit record: `WriteAuditTest#aVouchIsAuditedOnceItsNodeIsReady`, an expected failure. The start just after a revocation has no test.
