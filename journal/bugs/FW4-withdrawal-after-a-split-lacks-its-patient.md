# FW4: The withdrawal that a split caused lacked the patient id that moved

**Who found it.** A model tester left it as a lead, on the fix of ADV2. It was then reproduced in process.

**How it showed.** A split moved a laboratory's patient to another member. The `recommendation.withdrawn` event had no `patientIds` for that source, so its receiver could not find the alert.

**Cause.** Only a merge's events used the identifiers from before their entry.

**Fix.** From engine version 5, every withdrawal does.

**Test.** `OutboundApiTest#aSplitsWithdrawalNamesThePatientIdThatMoved`.
