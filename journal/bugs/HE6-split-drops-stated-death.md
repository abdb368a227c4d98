# HE6: A split dropped the death that it stated for an existing target

**Who found it.** A model tester.

**How it showed.** The split got 200, and the target stayed alive.

**Cause.** The comparison with an existing target ignored the death, and a split does not edit such a target.

**Fix.** A stated death that the target has neither before nor after the split gets 409 `memberExists`, like any other difference.

**Test.** `RepeatedSplitTest#deathInASplitRequestMustMatchItsExistingTarget`.
