# RA2: A duration ended an active order

**Who found it:** a model tester, while checking the fixes.

**How it showed:** A postdated order, and one with refills, ended 30 days after it was written.

**Cause:** The fix of R12 counted one duration from the earliest date.

**Fix:** It counts from the validity period and for each refill, and the end of the supply applies if it is later.

**Test:** `RecordHistoriesTest`, the cases on repeats and refills.
