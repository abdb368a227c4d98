# JF1: A completion dropped the refills of a later approval

**Who found it:** a model tester, on a node. It was a regression from 0.4.0.

**How it showed:** A warfarin order of 400 days ago got five new refills by `AF` or `XO`, and was completed a day later. It ended after 30 days instead of 180, without a flag.

**Cause:** The fix of [QC3](QC3-completion-adds-used-refills.md) counted every fill from the order's start.

**Fix:** The fills count from the latest row that starts a course, approves refills or changes their number.

**Cost:** An approval that repeats the first number of refills counts them all again. A change that states a new start with the same number counts none.

**Test:** `hl7-histories.txt`. Such histories were seen to fail on a node before the fix.
