# G8: A source without `mayEnroll` enrolled members

**Who found it.** A model tester, on 0.2.0.

**How it showed.** Linking and unlinking an unknown id left a new active member.

**Cause.** The link created a transient member, which the unlink revived.

**Fix.** That unlink gets 409 unless the source may enrol.

**Test.** `IdentityEventTest#unlinkEnrolsOnlyWithThePermission`.
