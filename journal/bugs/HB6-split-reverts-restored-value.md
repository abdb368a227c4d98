# HB6: A split reverted a steward's edit whose value a source had once stated

**Who found it.** A model tester, on the second version of the identity fixes.

**How it showed.** The member got its enrolment's birth date.

**Cause.** Any earlier correction counted as the author.

**Fix.** The correction must be later than the replaced version.

**Test.** `SplitTest#stewardsEditStaysAlthoughASourceOnceStatedItsValue`.
