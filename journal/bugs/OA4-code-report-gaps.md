# OA4: The code report hid its gaps (also HA3)

**Who found it.** A model tester, while checking the fixes for 0.3.0.

**How it showed.** It said complete after a mapping was removed, or a batch had 2,500 codes.

**Cause.** Neither event was logged.

**Fix.** Both log a mark, which makes the report incomplete.

**Test.** `TerminologyScenarioTest`.
