# WF4: A stay after a pre-admission was dropped

**Who found it:** a model tester of the feeds' fixes, on a node.

**How it showed:** An A05 and then an A08 with the real admission time gave no stay and no item. Release 0.4.0 had the stay.

**Cause:** The fix of NF4 ignored every update after a plan.

**Fix:** Only an update that repeats the plan's PV1-44 is ignored.

**Cost:** Without an A01, a stay that starts at its planned time still appears only with its discharge. An A05 with an unreadable PV1-44 is quarantined.

**Test:** `Hl7HistoriesTest`. The same histories were seen to fail on a node before the fix.
