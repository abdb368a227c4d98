# RA1: A claim was withdrawn for another patient's claim

**Who found it:** a model tester, while checking the fixes.

**How it showed:** A fill vanished because another patient had its id, drug and day. After a first fix, an equal service, an equal
FHIR claim, and an adjusted claim followed by another patient's original still vanished without a flag.

**Cause:** The fix of K22 took equal content for a correction, although a claim's id need only be unique within its patient.

**Fix:** Content alone moves nothing. The later version must be an adjustment without an original of its own, have a `versionId`
above 1, or come from a named server. Otherwise both claims stay, and an item [disputes](../disputed-records.md) them. An original
that arrives after its adjustment has moved a claim flags both patients; the withdrawn claim must then be sent again. Posted
resources never move. A third patient with the id ends the comparison. A correction without such a mark now needs a retraction and
a steward.

**Why it stays flagged:** A source that numbers claims per patient sends the same rows for two patients' equal services as another source sends for
one corrected claim. Nothing else in the input tells which it is.

**Second reading:** A second model, which did not write the fix, confirmed the ambiguity. 0.2.0's manual makes the patient part of a claim's key, so a
source may number claims per patient. A FHIR id is unique only on its server, and files that name none may come from several. Each mark that does tell
is already used.

**Test:** `DisputedRecordTest`: equal services, equal resources, posted claims and the two tests of adjustments.

**In 0.4.0:** the remainder is fixed by the [withdrawal policy](../withdrawal-policy.md). Test: `ClaimWithdrawalTest`.
