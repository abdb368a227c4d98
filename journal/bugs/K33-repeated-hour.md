# K33: A repeated hour reordered versions

**Who found it:** a model tester, from the project's own notes.

**How it showed:** A correction at the second 01:10 lost to its original at the first 01:50.

**Cause:** The earlier of two local times is assumed.

**Fix:** New content that loses within that hour is quarantined. **Open:** two different results of that hour are ordered by their
local times.

**Test:** `RecordFilingTest.aCorrectionInARepeatedHourThatSeemsToPrecedeItsOriginalIsQuarantined`; `OpenFilingIssuesTest`.

**Expected-to-fail test of the open part:** `OpenFilingIssuesTest.aCorrectionAfterATimeZoneChangeIsAppliedOrFlagged`. A changed source time zone shifts revisions, so a correction can lose to its original.
