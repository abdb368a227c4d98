# HC4: An early correction hid a newer result of its number

**Who found it:** a model tester, while checking the fixes.

**How it showed:** A correction arrived first, and a result that was 35 days newer became its earlier version.

**Cause:** An original could precede a correction at any distance in time.

**Fix:** Beyond 7 days it is another record, and both are disputed.

**Test:** `RecordHistoriesTest`, "an early correction of a reused number keeps the later result".
