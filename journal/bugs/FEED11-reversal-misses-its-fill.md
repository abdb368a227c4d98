# FEED11: A reversal or change that found no record did nothing

**Who found it:** a model tester.

**How it showed:** An HL7 reversal with another coding or date, and a change of the drug, left the fill effective. So did a result's correction under another panel or number.

**Cause:** Those fields are part of the record id, and nothing noticed a change without an earlier version.

**Fix:** A change names the prefix of the records that it may mean. If its own id has no earlier version, `UnmatchedChanges` disputes the earlier fills with that prescription and fill number, in either order of arrival, or the stored results with that test and time.

**Test:** `RecordHistoriesTest` with `withdrawal-histories.txt`.

**Cost:** Each HL7 fill reads one more directory entry.

**Stored by 0.4.0:** The chart has the unmatched retraction. Sending it again opens the dispute.
