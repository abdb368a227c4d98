# VI2: A doubted link disputes a death that it did not bring

**Who found it:** a model tester, on a build before 0.5.0. Release 0.4.0 does not have it.

**How it showed:** A steward stated a member's death. Her widower's record then arrived with her Medicare number, and she had a critical alert again, although no source had reported or denied a death.

**Cause:** `DoubtedLinks.flagLink` sets `disputes_death` on every item.

**Fix:** A member stores the patients that its death rests on, and a link's item has a mark of its own. The evaluation disputes the death only if each of those patients
has such an item, so the order of the report and the item does not matter. The upgrade stores them for members with an automatic link.

**Cost:** A further report of a death now rewrites and evaluates its member; the simulation's model expects that.

**Test:** `NeedlessDoubtTest.aDoubtedLinkWithoutADeathDisputesNone` and the test after it; `EarlierIdentitiesTest.anEarlierLinkThatIsNowInDoubtDisputesNoStewardsDeath`.
