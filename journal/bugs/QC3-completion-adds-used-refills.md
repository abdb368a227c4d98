# QC3: A completion added all refills after its own time

**Who found it:** a model tester, on a cluster. It was a regression from 0.4.0.

**How it showed:** Warfarin with 11 refills was completed after the last one, and lasted 360 more days, with a false critical alert.

**Cause:** The fixes of FEED16 and XW3 counted every fill from the completion.

**Fix:** The fills count from the order's start, and at least one follows the completion. A completion without a start omits the dispensed refills of RXE-17.

**Cost:** A completion with RXE-12, whose order and start are both unknown, still counts every fill from its own time.

**Test:** `hl7-histories.txt`, seen to fail on a node. The tester's script passes. One case of `withdrawal-histories.txt` required the fault: 90 days from the completion, a day after the order. It now requires 90 days from the order.
