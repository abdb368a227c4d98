# CON12: A member's audit trail listed other members' patient ids, and could omit its own

**Who found it:** a model tester. The other parts of CON12 are in [TAB13](TAB13-small-faults-of-the-apps.md).

**How it showed:** After an enrolment of 12 members, the last one's trail had the links of the first eight.

**Cause:** A batch has one audit record, whose detail lists the first ten changes.

**Fix:** From engine version 5, a read with `memberId` keeps the part of the detail that concerns the whole batch, and derives that member's edits, links and visits from the catalog's history at the record's time. This also covers the records of 0.4.0.

**Rejected:** A stored detail for each member would repeat every link of a batch, and leave earlier records as they were.

**Cost:** A page of a member's trail that has a batch reads that member's visits once.

**Test:** `AuditListTest.aMembersTrailHasOnlyItsOwnChangesOfABatch`, seen failing. It replaces the browser's known issue.
