# A failed save made the Java tablet lose its next decision

**Who found it:** a model tester, as a lead from the code.

**How it showed:** The decision was missing after a restart.

**Cause:** The save had stored a renumbering before it failed, so the next sequence was already taken on disk.

**Fix:** After a failed save, the state is saved again before a decision.

**Test:** `TabletTest.aDecisionSurvivesARenumberingThatFailedAfterItWasStored`.
