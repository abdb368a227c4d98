# K33: A repeated hour or a changed time zone reordered records

**Who found it:** a model tester, from the project's own notes.

**How it showed:** A correction at the second 01:10 lost to its original at the first 01:50, and a potassium of 6.8 to an earlier
4.1. After a change of the source's zone, a correction lost to its original, or a repeated original undid it.

**Cause:** The earlier of two local times is assumed, and revisions are instants in the zone of their arrival.

**Fix:** New content that loses within that hour is quarantined. A result of that hour without an offset has the qualifier
`repeatedHour`, and rules count it among the latest for an hour more; quarantine would have flagged every such result of a
backfill. The first fix for a changed zone compared single records as instants and as local times, and missed lists, reissues and claims.
[RB7](RB7-later-version-loses-after-zone-change.md) replaced it.

**Test:** `VersionOrderTest`; `TimeZoneChangeTest`; `UncertainFactsTest.aResultOfARepeatedHourMayBeAnHourLater`; `RecordFilingTest`, the repeated hour.
