# CA1: A split did not show in an open review

**Who found it.** A model tester, while checking the fixes for 0.3.0.

**How it showed.** The queue was unchanged by the split.

**Cause.** The fix of H3 stored only an update's time.

**Fix.** The review's cause becomes `split`, and stays so.

**Test.** `ReviewScenarioTest#openReviewShowsALaterSplit`.
