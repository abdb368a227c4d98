# LF6: A snapshot dropped an active allergy

**Who found it:** a model tester.

**How it showed:** A snapshot (IAM-6 `S`) listed an inactive and an active entry of one allergen, and the critical alert disappeared without an item.

**Cause:** With the fix of LE2, a snapshot's entries became list items, which never outrank an ending of their own second.

**Fix:** Within a snapshot, the active entry stands, in either order, unless IAM-7 tells the entries apart. A list item that arrives after an ending of its second is quarantined.

**Open:** of two differing lists of one second that restore an ended item, the first to arrive stands, without an item. The tester's generator showed this before and after the fix; no
fix was tried. Expected to fail: `RecordHistoriesTest#differingListsOfOneSecondAfterADeletionAreFlagged`.

**Test:** `RecordHistoriesTest`, the cases "a snapshot keeps" and "is listed in the second of".
