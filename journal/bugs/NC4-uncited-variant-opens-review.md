# NC4: A change of an uncited variant opened a review

**Who found it:** seed 323 of `SimulationTest`, which a model ran.

**How it showed:** A contradicted record's other variant gained a coding in the evaluation that withdrew a recommendation for another cause. Its decisions went to review.

**Cause:** Any equivalent change of a cited record counted as the withdrawal's cause.

**Fix:** From engine version 5, it does not count for a cited fact that is still effective. Actions that a merge passed on name only the record, and still go to review.
RD45 stays open: naming the one fact of a batch that caused a withdrawal takes an evaluation of the whole chart per fact.

**Cost:** None known.

**Test:** `SimulationTest.aChangeOfAnUncitedVariantOpensNoReview`. That seed was seen failing without the fix.
