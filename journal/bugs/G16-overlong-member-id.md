# G16: An identity event created a member id that the API refuses

**Who found it.** A model tester, on 0.2.0.

**How it showed.** A member id of 132 bytes made a tablet's syncs fail with 400.

**Cause.** `SOURCE:PATIENT` had no length check.

**Fix.** A longer id is replaced by its digest.

**Test.** `IdentityEventTest#unlinkEnrolsOnlyWithThePermission`.
