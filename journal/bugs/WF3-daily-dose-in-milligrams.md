# WF3: A fill of 30 tablets lasted 3 days

**Who found it:** a model tester of the feeds' fixes, on a node.

**How it showed:** RXE-19 was 10, meaning milligrams, without a unit. Release 0.4.0 counted 30 days.

**Cause:** The fix of NF6 took any such number below the dispensed amount for tablets.

**Fix:** Without a unit, RXE-19 counts only if RXE-5 is the dispensed unit, or if it is below RXE-3.

**Cost:** None known.

**Test:** `Hl7HistoriesTest`. The same histories were seen to fail on a node before the fix.
