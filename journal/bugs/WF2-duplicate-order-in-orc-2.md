# WF2: A duplicate order's cancellation still withdrew a final result

**Who found it:** a model tester of the feeds' fixes, on a node.

**How it showed:** The potassium vanished without an item if the placer's numbers were only in ORC-2, or if both orders had reported it. A `W` with another OBR-2 withdrew nothing.

**Cause:** The fix of ZC14 read only OBR-2, let any report with the cancelled number decide, and applied to `W`.

**Fix:** ORC-2 counts, a report of any other request makes the cancellation a dispute, and `W` names no request.

**Cost:** A report that arrives after the other order's report and its cancellation is still withdrawn.

**Test:** `Hl7HistoriesTest`. The same histories were seen to fail on a node before the fix.
