# CI7: `ApiContractTest` listed candidates before the matcher had run

**Who found it:** a model, in one run of the tests at a load average near 280.

**How it showed:** The list of probable candidates was empty right after the patient's first record. The member was already flagged.

**Cause:** The list waits for the matcher only while that is less than 2 s behind, and the test relied on that wait. The lag of that run was not recorded.

**Fix:** The test waits for the first candidate, and then makes the same assertion. It still reads the member's flag at once.

**Cost:** None.

**Test:** `ApiContractTest.everyOperationAnswersAsDocumented`.

**Second reader:** A model found the assertion as strict for the candidate. This test no longer shows that the list waits for a matcher that is less than 2 s behind, which the manual does not promise.
