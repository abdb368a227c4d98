# An en dash in a value set's code matched nothing

**Who found it.** A model tester, on 0.2.0, as a lead.

**How it showed.** A bundle with a pasted LOINC code was activated, and its rule stayed clear.

**Cause.** A code could have any character but whitespace.

**Fix.** Validation and activation refuse a standard code with a character outside ASCII. Logged bundles still compile.

**Test.** `EvaluationScenarioTest#codeWithAnEnDashIsRefused`.
