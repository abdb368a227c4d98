# A split without facts was said to have moved the evidence

**Who found it:** a model tester.

**How it showed:** The notice said that the evidence belongs to another person.

**Cause:** Its text depended only on the cause.

**Fix:** Without changed facts, it says that the evidence did not change.

**Test:** `handover-browser.test.ts`, "a split of the pharmacy identifier is explained without facts".
