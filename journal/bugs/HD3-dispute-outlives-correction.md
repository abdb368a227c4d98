# HD3: A dispute outlived its correction

**Who found it:** a model tester.

**How it showed:** After a retraction for the wrong patient, a higher revision for the right one left the item open.

**Cause:** Only the items of the highest revision were closed.

**Fix:** An active revision closes those of every lower one. The simulation's model had the same mistake.

**Test:** `DisputedRecordTest.aHigherRevisionClosesTheDisputeAfterARetraction`.
