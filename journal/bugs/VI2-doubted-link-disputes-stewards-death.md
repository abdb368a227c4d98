# VI2: A doubted link disputes a death that it did not bring

**Who found it:** a model tester, on a build before 0.5.0. Release 0.4.0 does not have it.

**How it showed:** A steward stated a member's death. Her widower's record then arrived with her Medicare number, and she had a critical alert again, although no source had reported or denied a death.

**Cause:** `DoubtedLinks.flagLink` sets `disputes_death` on every item.

**Fix:** None yet. Dispute the death only while it rests on the doubted patient's report, which can arrive after the item.

**Test:** `NeedlessDoubtTest.aDoubtedLinkWithoutADeathDisputesNone`, a known issue.
