# HD6: A retraction raised no review after a merge had repaired a split

**Who found it.** A model tester, while checking the fixes for 0.3.0.

**How it showed.** A split moved a cited diagnosis from a to b, a was merged into b, and the split's review was resolved. Retracting the diagnosis gave no review and no notice.

**Cause.** A split passes on none of the member's own actions, and a merge passed on only those that cite an identifier that it moves.

**Fix.** From engine version 3, a survivor inherits all applied actions of the merged member, including those that it had inherited.
Passing them on in the split was rejected: a notice would then show the device another person's later corrections.

**Test.** `ReviewScenarioTest#retractionOpensAReviewAfterMergesRepairedASplit`.
