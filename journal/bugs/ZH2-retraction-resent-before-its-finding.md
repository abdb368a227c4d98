# ZH2: A finding stood unflagged if its retraction was resent first

**Who found it:** a model tester, on a pre-release build of 0.5.0.

**How it showed:** After a restore, a clinician's second tablet resent a retraction before the first resent the allergy. The allergy stood without a flag while the retraction awaited review.

**Cause:** A retraction marked only the findings that the chart had when it arrived.

**Fix:** One that cites a lost package and fits nothing flags its type of finding, as a suspended member's does, and disputes the `recordId` that it names. Filing it before the finding has arrived gets 404, which now says why.

**Cost:** The section is also flagged, until the review, if the finding never arrives or was filed under another member.

**Test:** `FindingReviewTest.aRetractionThatIsResentBeforeItsFindingFlagsIt`, seen failing without the fix.
