# A failed record did not flag its patient (also LA15)

**Who found it:** a model tester.

**How it showed:** A line feed in a note, an unquoted comma, a shared placeholder number and an invalid inpatient claim each left the member clear.

**Cause:** Patients and types came from a successful parse.

**Fix:** Each format reads its patients leniently after a syntax error. Such an item also holds the watermark, since the list may be incomplete. A note's further lines are joined to it. A claim may state a stay.

**Test:** `QuarantineItemTest`.
