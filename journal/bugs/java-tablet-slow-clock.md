# A slow clock kept the Java tablet's packages fresh

**Who found it:** a model tester, as a lead from the code.

**How it showed:** A package did not become stale at its `staleAt`.

**Cause:** The device's time was compared with the cluster's.

**Fix:** The clock's lag at the download is added, and a clock that was set back makes everything stale. Correcting a slow clock ages packages early until the next sync.

**Test:** `TabletTest.aPackageAgesOnTimeUnderASlowClock` and `aClockThatIsResetOfflineMakesPackagesStale`.
