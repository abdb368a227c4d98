# ZC14: Cancelling a duplicate order withdrew the other order's result

**Who found it:** a model tester, on a cluster.

**How it showed:** Two placer orders shared an accession number, a test and a draw. The cancellation of one withdrew the final potassium of the other, without an item.

**Cause:** OBR-2 was ignored once OBR-3 was present.

**Fix:** An instance has a hash of OBR-2 as its `requestId`. A withdrawal for another request disputes an earlier result, and leaves a later one.

**Cost:** Ten more bytes for each such report in the record directory. A result that 0.4.0 stored has no `requestId`, and is still withdrawn.

**Test:** `withdrawal-histories.txt`. The tester's script, which has the same histories, was seen to fail before the fix.
