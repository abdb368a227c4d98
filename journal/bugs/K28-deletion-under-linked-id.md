# K28: A deletion leaves the copy under a linked id

**Who found it:** a model tester, from the project's own notes.

**How it showed:** An allergy stayed after its deletion under the other id of a linked pair.

**Cause:** The source still has two patient records, and deleted it from one.

**Fix:** None. Extending the deletion would lose an allergy that the source still holds.

**Test:** `Hl7ImportTest.aDeletedAllergyIsWithdrawnUnderMergedIdsButNotUnderLinkedOnes`.
