# Repeating an import deleted an allergy

**Who found it:** a model tester.

**How it showed:** A deletion for A, repeated after B was merged into A, retracted B's allergy.

**Cause:** The deletion was extended to the ids that are merged now.

**Fix:** `merged-ids` takes the deletion, and counts only merges that precede its time and its first arrival. The time alone is not enough, because both can fall in one minute. An identity event waits for earlier deletions, or it could commit first; a test under load showed that. It costs a chart read per deletion. The first commit forgot to allow the new query parameters, and quarantined every deletion until that was corrected.

**Test:** `RepeatedImportTest.aRepeatedDeletionSparesAnIdThatWasMergedLater`.
