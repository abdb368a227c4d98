# FS4, FS5: A relay saved actions twice, and rejections were not listed as unread

**Who found it:** a model tester, as leads.

**How it showed:** `relayActions` renumbered an action that its tablet had already saved, and all later ones, if it was invalid or its note had half a surrogate pair. `getUnreadConflicts` omitted rejected actions, against the manual (FS5).

**Cause:** The compact sync and the sealed JSON quote an invalid value differently, and only the first replaces unpaired surrogates. The cluster sends notices only for actions that have a review.

**Fix:** The cluster compares a relayed invalid action without the text of its cause, and sealing replaces surrogates. The tablet makes a notice from each rejection that it receives.

**Test:** `FindingReviewTest.aSealedCopyRepeatsAnInvalidActionWhoseCauseHasOtherWords` and `TabletTest.aRejectedActionIsUnreadUntilItIsMarked`.
