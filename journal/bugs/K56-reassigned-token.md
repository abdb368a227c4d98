# K56: A reassigned device's earlier token got the new clinician's packages

**Who found it.** A model tester, from what the journal and the manual of 0.2.0 recorded.

**How it showed.** A copy of the token kept working.

**Cause.** A reassignment kept the generation.

**Fix.** It issues a new token. The earlier one only uploads actions on earlier packages, has all its packages recalled, and then
gets 401. The new clinician must now enter a token.

**Test.** `SyncExplanationTest#earlierTokenOfAReassignedDeviceOnlyUploadsItsOwnActions`.
