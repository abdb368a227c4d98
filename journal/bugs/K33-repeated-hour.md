# K33: A repeated hour or a changed time zone reordered records

**Who found it:** a model tester, from the project's own notes.

**How it showed:** A correction at the second 01:10 lost to its original at the first 01:50, and a potassium of 6.8 to an earlier
4.1. After a change of the source's zone, a correction lost to its original, or a repeated original undid it.

**Cause:** The earlier of two local times is assumed, and revisions are instants in the zone of their arrival.

**Fix:** New content that loses within that hour is quarantined. A result of that hour without an offset has the qualifier
`repeatedHour`, and rules count it among the latest for an hour more; quarantine would have flagged every such result of a
backfill. `TimeZoneChanges` compares versions both as instants and as local times. If the orders differ, a repeat of the latest
corrects its times, a repeat of an earlier one is ignored, and anything else is quarantined. That costs a chart read for a row
within 26 hours of its record's latest version. **Open:** delimited rows of a claims source, and the dropped lines of a multi-line
row, are still ordered as instants. Those rows carry no order and have no directory entry, and a prefix retraction cannot be
compared with the lines that it covers; no change was made for them.
A model tester then showed two more (RB7): a list within the zones' difference after "no known allergy", and a change after a repeated new order.
`Restatements` and `Reissues` keep revisions without their arrival, so they cannot tell their zone.

**Test:** `VersionOrderTest`; `UncertainFactsTest.aResultOfARepeatedHourMayBeAnHourLater`; `RecordFilingTest`, the repeated hour.
Expected to fail: three tests in `VersionOrderTest`.
