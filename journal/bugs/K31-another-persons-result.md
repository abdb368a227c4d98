# K31: Another person's result removed an alert

**Who found it:** a model tester, from the project's own notes.

**How it showed:** A different name, another issuer or another authority was filed as the member.

**Cause:** A birth date outweighed any name, and a number and time sufficed to adopt a record.

**Fix:** A full name without a shared word is quarantined, except in an update. Adoption needs an equal value or a correction.
**Open:** the first authority to use a number keeps it. Its message has no demographics to check, and a later move would need a
split.

**Test:** `RecordFilingTest.aResultWithAWhollyDifferentNameIsQuarantined` and the test on records without a namespace;
`OpenFilingIssuesTest`.
