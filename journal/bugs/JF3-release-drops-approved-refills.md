# JF3: The release of a hold dropped the approved refills

**Who found it:** a model tester, on a node.

**How it showed:** An order was extended by `AF`, held, and released with its first timing. It ended at the hold, without a flag. Release 0.4.0 ended it earlier still.

**Cause:** The fix of [NF7](NF7-refill-approval-extends-nothing.md) kept the order's present end, which the hold had shortened.

**Fix:** A row that repeats the first end takes the end of the latest approval.

**Cost:** None known.

**Test:** `hl7-histories.txt`. Such a history was seen to fail on a node before the fix.
