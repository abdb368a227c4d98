# HD2: A split left a shared revision undisputed

**Who found it:** a model tester.

**How it showed:** One revision was sent under two merged patients. After their split both had it, without an item.

**Cause:** Patients of one member were never compared, and a split compares no records.

**Fix:** The dispute opens at once unless the source itself has merged the two, as it does when the rows precede the merge. 
That left the revision undisputed when a steward split the source's own merge, or two ids that one enrolment had linked. A model tester
noted it as a lead, and it repeated on three nodes. A steward's split now compares the two sides' records, and first opens the missing items.

**Cost:** Such a split reads the chart once more if a source has patients on both sides, and takes a further entry per source and 2 MiB
of items. An entry changes one source's quarantine, so the items cannot share the split's. They stay if a concurrent change then refuses the split.

**Test:** `DisputedRecordTest.oneRevisionForTwoLinkedPatientsIsFlaggedAfterTheirUnlink` and `SeparatedRecordTest`.
