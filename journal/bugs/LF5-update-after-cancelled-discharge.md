# LF5: Updates after a cancelled discharge were dropped

**Who found it:** a model tester.

**How it showed:** After A04, A03 and A13, an A06 left the visit's class as it was, without an item.

**Cause:** An A13 ranks with the discharges, above every message about the open visit.

**Fix:** A message that was recorded after the A13 replaces its content and keeps its rank, so a late or repeated discharge stays older.

**Open:** an update that overtakes the A13, or the admission after an A11, has no effect. The chart does not have its recorded time, and deriving that from its revision is wrong for
the shifted revisions of 0.1.0. Expected to fail: `RecordHistoriesTest#anUpdateThatOvertakesItsReadmissionTakesEffect`.

**Test:** `RecordHistoriesTest`, the cases with "a cancelled discharge".
