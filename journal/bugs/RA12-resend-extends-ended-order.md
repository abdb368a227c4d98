# RA12: A resend extended an ended order

**Who found it:** a model tester, while checking the fixes.

**How it showed:** An `NW` with a duration and no start was active again.

**Cause:** Nothing tells it from a new course.

**Fix:** It stays effective and is flagged.

**Test:** `RecordHistoriesTest`, the order without a start.
