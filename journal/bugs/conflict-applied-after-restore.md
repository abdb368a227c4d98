# A conflict was applied when it was resent after a restore

**Who found it:** a model tester, as a lead from the code.

**How it showed:** A decision that the clinician knew as refused took effect.

**Cause:** The restore had lost the correction that superseded it.

**Fix:** Both tablets mark it `wasConflict`. If no other verdict applies, it gets `conflictBeforeRestore` and a review. A placeholder would have lost the decision.

**Test:** `RestoredClientTest.aConflictIsNotAppliedAfterItsCauseWasLost`.
