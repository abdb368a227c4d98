# WF7: A frequency after `INDEF` ended the order

**Who found it:** a model tester of the feeds' fixes, on a node.

**How it showed:** RXE-1 said `INDEF`, a TQ1 had only a frequency, and the order ended with the prescriber's duration.

**Cause:** The fix of ZC15 read only the last timing.

**Fix:** A TQ1 without a duration or an end is skipped.

**Cost:** None known.

**Test:** `Hl7HistoriesTest`. The same histories were seen to fail on a node before the fix.
