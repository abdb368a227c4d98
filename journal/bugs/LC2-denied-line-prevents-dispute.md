# LC2: A denied line prevented the dispute of its claim

**Who found it:** a model tester.

**How it showed:** A claim with a paid and a denied line stayed with two patients, without an item.

**Cause:** The fix of RB5 took the denial of one line for the retraction of its claim.

**Fix:** Only the retraction of the whole claim counts.

**Test:** `DisputedRecordTest.aClaimWithADeniedLineIsDisputed`.
