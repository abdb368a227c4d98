# R6: Allergies were keyed by their code

**Who found it:** a model tester.

**How it showed:** Deleting a duplicate deleted both, a placeholder code hid a second allergy, and an updated allergen left the
old one.

**Cause:** The record id ignores IAM-7, DG1-20 and PR1-19.

**Fix:** The identifier, and the text of a local allergen, go in `instance`, which the directory resolves. Putting IAM-7 in the id
needs no state, but a repeated old message would then undo a deletion that an earlier release stored.

**Test:** `RecordHistoriesTest`, the cases on duplicates, updates and placeholders.
