# PM5: A twin who is no member is linked to the sibling

**Who found it:** a model tester, before 0.4.0.

**How it showed:** A twin presents the sibling's number with a name that reads as the sibling's, and the twin's facts join the sibling's chart, unflagged.

**Cause:** Such a record equals one of the sibling's own.

**Fix:** In part. A minor needs the same name, and so does a patient whose source has the number under another id and name. The rest is open.

**Measured:** `time-matching --seed 39`, one run each. With 100,000 members, all conditions that are new in 0.5.0 cost 4 of 21,690 links, and there is no false link. With 30,000
members from a modified generator, in which a fifth of the households are adult twins, half present the sibling's number and some are named with the sibling's nickname,
38 of 5,990 links are false, and 98.98% of the intact patients are linked. The generator has no minors, so their rule is not measured.

**Test:** `UnenrolledTwinTest.aMinorNeedsTheSameName`; `aTwinOfWhomNoRecordTellsIsNotLinked` is a known issue.
