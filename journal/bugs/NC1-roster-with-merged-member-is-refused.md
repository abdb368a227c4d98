# NC1: A roster that listed a merged member was refused

**Who found it:** a model tester of 0.4.0, as a lead.

**How it showed:** After any merge, also a source's, the unchanged roster got 409 `identifierTaken` for its whole batch.

**Cause:** The merged member's identifiers belong to its survivor, which counted as another member.

**Fix:** An enrolment ignores the identifiers that a merged member had at its merge and that its survivor still has. Any other identifier is refused as before.

**Cost:** None known.

**Test:** `MergedRosterTest`, seen failing without the fix. `ReferenceModel` and the history checker's `Members` follow the rule.
