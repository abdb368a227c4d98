# HD2: A split left a shared revision undisputed

**Who found it:** a model tester.

**How it showed:** One revision was sent under two merged patients. After their split both had it, without an item.

**Cause:** Patients of one member were never compared, and a split compares no records.

**Fix:** The dispute opens at once unless the source itself has merged the two, as it does when the rows precede the merge. The simulation's model has the same rule.

**Test:** `DisputedRecordTest.oneRevisionForTwoLinkedPatientsIsFlaggedAfterTheirUnlink`.
