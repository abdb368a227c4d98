# OB8: A repeated undated order was taken for new content

**Who found it:** a model tester, while checking the fixes.

**How it showed:** It revived a deleted order, and flagged a stopped one.

**Cause:** It is now read with an end, so its content differed from the stored one.

**Fix:** A stored reading with the same revision, patient, start and code counts as the same content.

**Test:** `TwoUpgradesImportTest`, the two requests with a duration.
