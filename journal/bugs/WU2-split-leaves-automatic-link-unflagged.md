# WU2: A split left an automatically linked patient with the wrong member, unflagged

**Who found it:** a model tester, by shrinking random histories that ran on 0.4.0 and on this release. No release had it.

**How it showed:** A laboratory's patient was linked by its number to one member, who was then wrongly merged into another. The split that restored the first omitted that patient.
Its results stayed in the other chart, and neither member was flagged. Release 0.4.0 flagged both.

**Cause:** `LinkEvidence` required the link to be unconfirmed after the entry too. A link counts as confirmed once its patient is no longer with the member that it was linked to, which is also so if that member leaves.

**Fix:** As in 0.4.0, a link is checked if it was unconfirmed before the entry, and no steward confirms it in the entry.

**Cost:** None known.

**Test:** `AutomaticLinkTest.aSplitThatLeavesAPatientOfTheRestoredMemberFlagsBoth`, which failed without the fix.
