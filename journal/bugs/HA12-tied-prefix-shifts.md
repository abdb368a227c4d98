# HA12: A tied prefix took another record's revision

**Who found it:** a model tester.

**How it showed:** A replayed row had no effect.

**Cause:** The prefix followed whichever row preceded it after quarantine.

**Fix:** It follows only a row with a related id.

**Test:** `RecordFilingTest.aTiedPrefixRetractionDoesNotTakeTheRevisionOfAnUnrelatedRow`.
