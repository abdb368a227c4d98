# E17: A result after a cancelled order depended on arrival

**Who found it:** a model tester.

**How it showed:** Final, cancellation, correction and a new final gave the correction.

**Cause:** A group's retraction was dropped if the record had a higher revision.

**Fix:** It now reaches the reissue state. That state started from the record's highest revision, which could hide the preliminary result that was cancelled. So it reads the stored revisions when a report follows a retraction that seems to have no target.

**Cost:** One read of the chart in that case.

**Test:** `ReissueTest`; `RecordHistoriesTest`, "a new final follows a cancelled order and a correction"; and all 24 orders in `Hl7HistoriesTest#aNewFinalFollowsACancelledPreliminaryResultAndACorrection`, which was an expected failure.
