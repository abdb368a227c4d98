# WC2: A dismissal survived "taking" if two earlier answers shared a sync

**Who found it:** a model tester, in the fix of [ZH4](ZH4-confirmation-carries-too-much.md).

**How it showed:** One sync had "taking" and then "not taking since three days ago", or an allergy and its refutation. The clinician dismissed the alert, and later affirmed the drug or allergy again. The alert stayed dismissed; with two syncs it opened.

**Cause:** `Confirmations` ordered the affirmation and the contradiction by system time, which the findings of one sync share.

**Fix:** Equal times are ordered as the findings were recorded.

**Cost:** None known.

**Test:** `FindingDecisionTest.anAffirmationIsARepeatOnlyIfTheEarlierOneFollowedTheContradiction`, seen failing.
