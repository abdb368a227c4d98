# NH5: An active statement or condition had ended

**Who found it:** a model tester, as a lead; a model repeated it on a cluster.

**How it showed:** A MedicationStatement that was asserted as active this week ended a year ago, by a `boundsDuration` of 30 days. An active Condition with `abatementString` "ongoing" ended a second after its onset.

**Cause:** A duration or any abatement outranked the status.

**Fix:** A duration that had passed at `dateAsserted` ends no active statement. An active condition with an undated abatement, or a recurrence or relapse with any, is loaded as current and flagged; FHIR's invariant con-4 forbids both. `lastUpdated` is no assertion, since a migration sets it.

**Cost:** None known.

**Test:** `FhirElementsTest#aDurationDoesNotEndAStatementThatWasActiveAfterIt` and `anAbatementThatContradictsTheStatusIsFlagged`, seen to fail.
