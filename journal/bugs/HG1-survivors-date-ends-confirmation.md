# HG1: A survivor's new date of death let a split revive a merged member

**Who found it.** A model tester, on the fix of HF5, which caused it.

**How it showed.** B had a confirmed death and was merged into A. A steward gave A another date, and the undone merge left B alive.

**Cause.** The edit cleared the confirmations of every identifier, but stayed with A.

**Fix.** It clears them only on a member without merged members.

**Test.** `DemographicsTest#survivorsNewDateLeavesAMergedMembersConfirmedDeath`.
