# HC6: Whether a claim moved depended on the order of arrival

**Who found it:** a model tester, while checking the fixes.

**How it showed:** Revisions 1, 3 and 2 left a claim with two patients, without a flag.

**Cause:** The first differing content marked the id as shared for good.

**Fix:** The revisions of two patients are compared whenever one arrives.

**Why it stays flagged:** As for [RA1](RA1-claim-id-of-another-patient.md), the rows do not say whether they are one claim or two.

**Second reading:** A second model, which did not write the fix, confirmed the ambiguity. A claim that was corrected twice, and two patients' claims
with one number and interleaved revisions, are the same three rows. Withdrawing either could lose a patient's own claim.

**Test:** `DisputedRecordTest.equalServicesOfTwoPatientsStayAndAreFlagged`.
The tester's script still fails: it asks for `cannotAssess`, and no rule of its member depends on the disputed claim.
