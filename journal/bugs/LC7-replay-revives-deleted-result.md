# A replay revived a deleted result

**Who found it:** a model tester.

**How it showed:** A quarantined normal eGFR was deleted by its source and then replayed. It hid a critical alert, without an item.

**Cause:** The fix of TA12 covers rows with a tie, but a resource and an undated deletion are also ordered only by arrival.

**Fix:** The order of arrival that LC3 keeps also covers FHIR resources and deletions. An item is not replayed if a version was loaded after it and the two share neither a time nor a numeric `versionId`. The ledger cannot decide this, because a version that repeats the stored one leaves no trace there. Items of earlier releases have no recorded order, so the rule of [LD2](LD2-unparsed-line-replayed.md) applies. It costs one lookup per 1,000 resources that are undated or whose source has an open item.

**Test:** `ReplayOrderTest.aDeletedResultIsNotRevived` and `anItemOfAnEarlierReleaseDoesNotEndTheOrderThatFollowedIt`.
