# WF1: Importing files again after the upgrade doubled results

**Who found it:** a model tester of the feeds' fixes, on a node.

**How it showed:** Each undated vital sign of an ADT message, and each result with a placeholder code, was effective twice, without an item. A wrong-patient report (`W`) left the copy of 0.4.0.

**Cause:** The fixes of XW1, YF4 and NF8 changed the ids of such results.

**Fix:** `EarlierResultIds` retracts the record that has the earlier id and the row's patient and time, and its value or its test's name. Importing again thus also removes the repeated weights of XW1. A first attempt retracted below the reissue revision, which disputed each record.

**Cost:** In a source that 0.4.0 had, such a row reads its patient's chart if it is dated up to 30 days after the upgrade. What an importer of 0.4.0 stores later is not replaced.

**Test:** `PartialReadingsTest`, seen to fail.
