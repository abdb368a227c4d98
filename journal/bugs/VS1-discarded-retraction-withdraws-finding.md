# VS1: A discarded retraction still withdrew its finding

**Who found it:** a model tester, by reading the fix of HIST7. No release had it.

**How it showed:** An allergy and its retraction both awaited review. A reviewer filed the allergy and then discarded the retraction. The chart had no allergy, flag or alert. In the other order it had the allergy.

**Cause:** Filing withdrew a finding that a single open retraction fitted, before that retraction's review was resolved.

**Fix:** The finding is charted as disputed, as it already was for a retraction that fits several. It can therefore raise a flagged alert until the second review is resolved.

**Test:** `FindingReviewTest.aDiscardedRetractionLeavesItsFindingInEitherOrder`. Two tests had required an empty chart between the two resolutions, and now require the flagged finding.
