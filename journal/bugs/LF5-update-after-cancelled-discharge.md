# LF5: Updates after a cancelled discharge were dropped

**Who found it:** a model tester.

**How it showed:** After A04, A03 and A13, an A06 left the visit's class as it was, without an item.

**Cause:** An A13 ranks with the discharges, above every message about the open visit.

**Fix:** A message that was recorded after the A13 replaces its content and keeps its rank, so a late or repeated discharge stays older. An update that arrives between the discharge and
a late A13 takes effect only when it is delivered again.

**Test:** `RecordHistoriesTest`, the cases with "a cancelled discharge".
