# LC6: A cancellation missed the claim of a merged id

**Who found it:** a model tester. Models found the two further orders of arrival, as a lead and with the test of all orders.

**How it showed:** A claim that was cancelled under the surviving patient id stayed effective. After the first fix it still did if both versions arrived before the
merge, and an original that arrived after its adjustment stayed beside it.

**Cause:** A claim's key includes the patient id. The first fix compared only arriving rows, and took no stored active version for a correction.

**Fix:** A retraction, or a version that is not an original, withdraws the lower revisions under the ids that the source has merged, unless a third patient has used the claim id.
After each identity event of a claims source, also a repeated one, `MergedClaims` applies this rule to the stored versions in a further entry. The event is acknowledged after
that entry, so a resend resumes it. It costs one read of the member's chart per event.

A stored adjustment of one row is known by its role in the directory, which earlier releases did not write; it takes effect when it is imported again. The dispute of a named server's claim
stays open after the withdrawal, because the chart does not have the server.

**Test:** `MergedPatientRecordTest`, all six orders of a merge and two versions; `TwoUpgradesImportTest`, "a merge applies a stored cancellation".
