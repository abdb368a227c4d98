# G23: A CDS call recorded packages for the whole caseload

**Who found it.** A model tester.

**How it showed.** One patient's call added a package to the history of each of the clinician's members, although no one received it.

**Cause.** The call was an ordinary sync, whose reply was filtered afterwards.

**Fix.** The patient is resolved first, and the sync issues only that member's package. Packages recorded earlier stay.

**Test.** `CdsHooksTest#callRecordsOnlyThePackageThatItShows`.
