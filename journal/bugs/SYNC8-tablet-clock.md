# SYNC8, SYNC16: A changed clock hid staleness or erased packages

**Who found it:** a model tester.

**How it showed:** A restart forgot that the clock had been 19 hours further, so a stale package read as fresh (SYNC8). Correcting a clock that was 12 days slow erased every package (SYNC16).

**Cause:** The highest reading was saved only when a flag changed. Erasure added the old lag to the corrected clock, in both tablets.

**Fix:** The Java tablet saves the reading whenever a view or an action finds it 5 minutes ahead. Both tablets still flag by the sum, but erase by the clock itself once that is within a day of the download or later.

**Cost:** One save per 5 minutes of use. Under a clock that stays slow, erasure can be late by up to its lag.

**Test:** `TabletTest.aRestartRemembersTheClocksHighestReading`, `twelveDaysOnTheClockErasePackagesUnlessTheyCorrectIt` and `clock.test.ts`.
