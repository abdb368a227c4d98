# QF5: A relapse kept the end that 0.4.0 gave it

**Who found it:** a model tester, as a lead; a model fixer repeated it.

**How it showed:** A dated Condition with `relapse` and an abatement was imported again after the upgrade. Its item said that it was current, but it stayed ended.

**Cause:** As a current version it had a lower revision than the ended one that 0.4.0 read from it.

**Fix:** A Condition with an abatement keeps that revision, so the new reading replaces the stored one.

**Cost:** None known.

**Test:** `FhirReaderTest#aRelapseHasTheRevisionOfAnEndedCondition`. The import was seen to fail on a node that 0.4.0 had written.
