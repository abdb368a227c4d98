# QF1: A quarantined row retracted the record that it should replace

**Who found it:** a model tester, as a lead; a model fixer repeated it.

**How it showed:** After the upgrade, a weight or a placeholder's result that was imported again exceeded a limit of its record. The copy of 0.4.0 was retracted all the same, so neither was effective.

**Cause:** The fix of [WF1](WF1-reimport-doubles-results.md) listed its retractions before the rows were filed.

**Fix:** They are listed afterwards, and a refused row has none.

**Cost:** None known.

**Test:** `PartialReadingsTest#keepsTheEarlierRecordOf…`, seen to fail for the placeholder. It needs a full record, and was not repeated on a cluster.
