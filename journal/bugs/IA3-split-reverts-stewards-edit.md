# IA3: A split reverted a steward's edit

**Who found it.** A model tester, on the first version of the identity fixes.

**How it showed.** A name corrected on 0.2.0, or a sex that had been unknown, went back to its wrong value.

**Cause.** For writes without a recorded correction, a source that agreed with the value counted as its author.

**Fix.** The source must also have spoken while the member had the replaced value.

**Test.** `SplitTest#stewardsValuesStayWhenAnAgreeingIdentifierLeaves`.
