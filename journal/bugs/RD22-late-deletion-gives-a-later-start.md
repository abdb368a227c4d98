# RD22: A very late deletion gives a restored item a later start

**Who found it:** a model, while writing the [row logs](../records.md).

**How it showed:** A patient's allergy is in 100 lists. A deletion that is dated between the second and the third arrives last. The allergy is rightly current again, but starts at the ninth list from the end instead of the third.

**Cause:** `RowCompactor` keeps the first and the last eight repeats of an item.

**Fix:** None; it is open, and no code was tried. No bounded log can fix it: for each removed repeat, a deletion just before it makes that repeat's time the right answer, so every time must be kept.
Without compaction, a list of ten allergies reaches its limit of 10,000 rows after 1,000 messages, and all later ones are quarantined. A fix needs another table for the times of removed repeats.

**Cost:** None.

**Test:** `OpenRecordIssuesTest#aVeryLateDeletionGivesARestoredAllergyTheStartOfItsNextList`, a known issue.
