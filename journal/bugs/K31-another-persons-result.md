# K31: Another person's result removed an alert

**Who found it:** a model tester, from the project's own notes.

**How it showed:** A different name, another issuer or another authority was filed as the member.

**Cause:** A birth date outweighed any name, a number and time sufficed to adopt a record, and a second authority with matching
demographics was taken for another spelling of the first.

**Fix:** A full name without a shared word is quarantined, except in an update. Adoption needs an equal value or a correction. The
first authority's message without demographics cannot be told from a right one, and refusing it would stop every sender that omits
them. The conflict first shows when a second authority states the member's birth date, so `AuthorityCheck` quarantines that
record, which flags the member until a steward confirms or splits.

**Why it stays flagged:** A second spelling of the first authority, and a second authority whose number the first uses for someone else, send the same
messages if the first stated no demographics. A wholly different name may likewise be a rename or another person.

**Second reading:** A second model, which did not write the fix, confirmed the ambiguity. An assigning authority is a name that the sites agree on,
and no message says that two names are one authority. Without demographics from the first, nothing can be compared. Equal birth dates under different
names are twins or a rename.

**Test:** `RecordFilingTest.aResultWithAWhollyDifferentNameIsQuarantined` and the test on records without a namespace;
`DisputedRecordTest.aSecondAuthorityThatConfirmsAnUnverifiedNumberNeedsASteward`.
