# SB2: After an undone merge, an unscheduled access was missing from its member's trail

**Who found it.** A model tester, on the fix of IB9.

**How it showed.** The tablet got the package of the revived member.

**Cause.** The fix of IB9 audited only the survivor.

**Fix.** The record names both members.

**Test.** `SplitTest#accessToAMergedMemberIsAuditedUnderItsSurvivor`.
