# JU4: A repeated import revived a superseded preliminary result

**Who found it:** a model tester, who imported random result histories on a node of 0.4.0, upgraded it, and imported them again. The fix of [ZC9](ZC9-unverified-readings-replace-each-other.md) caused it; no release had it.

**How it showed:** One specimen had two preliminary results and perhaps a final, each with its own OBX-14. The first preliminary value became effective again, with an item, or without one if the order had only OBR-2. A first import keeps only the last.

**Cause:** The restoration compared only the preliminary values with each other. It ignored a final at a further time, and 0.4.0 stored no OBR-7 to show that two reports had one specimen.

**Fix:** A reading is not restored if such a final may supersede it, or if a laboratory's report has its own OBX-14 and another lies within 14 hours.

**Cost:** A laboratory's preliminary result with its own OBX-14 stays replaced if 0.4.0 replaced it with that of another specimen within 14 hours.

**Test:** `ReadingsAfterUpgradeTest.aResendRestoresTheReadingsThatOthersReplaced`; three of its new cases failed without the fix.
