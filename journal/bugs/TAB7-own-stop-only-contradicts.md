# TAB7: A clinician could not end their own statement

**Who found it:** a model tester in the browser.

**How it showed:** Three days after adding ibuprofen, the same nurse tapped "Stopped". Her entries showed as "Sources disagree", and the alert returned with an end date that she had never entered.

**Cause:** A negation only contradicted, whoever had made the statement.

**Fix:** In the rules, `AuthorStops` ends a statement at its author's later negation of the same code. Nothing is stored, so retracting the negation restores the statement. The app shows neither a disagreement nor the default end.

**Test:** `FindingDecisionTest.aCliniciansStopEndsTheirOwnStatementButNoOrder` and `findings.test.ts`.
