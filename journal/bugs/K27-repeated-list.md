# K27: A repeated ADT list corrected nothing

**Who found it:** a model tester, from the project's own notes.

**How it showed:** A corrected date or allergen type was ignored, and an omitted allergy stayed.

**Cause:** The first report has the highest revision.

**Fix:** A later report that states something else is stored above it. **Open:** an omitted item stays. HL7 lets a list be a
snapshot, but the manual has told senders that omission deletes nothing, and a message does not say which kind it is. Deleting
would lose allergies silently for those senders, so it was not attempted.

**Test:** `RecordHistoriesTest`, the two repeated lists; `OpenFilingIssuesTest`.
