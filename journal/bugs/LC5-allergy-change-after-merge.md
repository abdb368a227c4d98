# LC5: A change of allergies missed the list of a merged id

**Who found it:** a model tester.

**How it showed:** After an A40, an update of the allergen or "no known allergy" left the earlier allergy effective.

**Cause:** Only deletions were repeated under merged ids.

**Fix:** An update finds its identifier under a merged id, and "no known allergy" also retracts the lists that were merged before it. The gateway does this, because
most ADT messages have such a segment and the reader would need a request for each.

**Test:** `MergedPatientRecordTest`.
