# HIST3: A filed finding changed its actionId

**Who found it:** a model tester.

**How it showed:** When a split disputed a filed finding, the review and its events had the filing's time and member, and the outcome `applied`.

**Cause:** The review's action was rebuilt from the fact's system time and patient id.

**Fix:** A filing stores the action's time, member and verdict in the fact's origin. Findings that 0.4.0 filed keep their answers.

**Test:** `FindingReviewTest.aFiledFindingKeepsItsActionInLaterReviews`.
