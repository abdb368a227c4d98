# IB9: An unscheduled access to a merged-away id was missing from the survivor's audit trail

**Who found it.** A model tester, by reading 0.2.0.

**How it showed.** The tablet got the survivor's package, and `/v1/audit?memberId=SURVIVOR` had neither the access nor its reason.

**Cause.** The audit record and the review were written under the requested id.

**Fix.** They are written under the survivor's.

**Test.** `SplitTest#accessToAMergedMemberIsAuditedUnderItsSurvivor`.
