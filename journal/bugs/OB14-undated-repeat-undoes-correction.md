# OB14: After the upgrade from 0.1.0, undated Patients undid corrections

**Who found it.** A model tester, on the fix of O7.

**How it showed.** Importing the same file again restored a removed death and a wrong birth date.

**Cause.** The fix of O7 took an undated statement for the newest.

**Fix.** A source's first undated statement is a repeat in each value that 0.1.0 once stored.

**Test.** `ReconciliationTest#statementThatTheFirstReleaseStoredUndoesNoCorrection`.
