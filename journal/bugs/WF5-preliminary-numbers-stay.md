# WF5: A specimen's preliminary number outlasted its final

**Who found it:** a model tester of the feeds' fixes, on a node.

**How it showed:** A culture was reported as no growth, as a count, and as final, each with a new OBX-14. A preliminary value stayed beside the final, with an item, depending on the order of arrival.

**Cause:** The fix of ZC9 kept apart all preliminary numbers with different times.

**Fix:** In a `lab` source, preliminary numbers with one OBR-3 and OBR-7 are one record.

**Cost:** Other sources may carry the readings of devices, so they still get the item. Such readings in a `lab` source replace each other if they share OBR-7.

**Test:** `Hl7HistoriesTest`. The same histories were seen to fail on a node before the fix.
