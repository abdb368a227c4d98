# XW14: The Java tablet postdated findings by a clock error that it had measured

**Who found it:** a model tester. Release 0.4.0 has it too.

**How it showed:** With a clock 12 hours fast, a visit's weight followed a later one from the home scale, and `heart-failure-weight` did not fire.

**Cause:** The tablet stored only a lag of its clock, which suits staleness, and dated findings with it. While the clock was set back, all findings also had the same time.

**Fix:** It stores the signed offset, and clamps it only for staleness. A finding starts at least 1 ms after the earlier ones.

A clock that is set forward offline and then corrected has the same readings as one that runs and is then set back. The tablet assumes the second, so such a finding starts too late, at most at its sync.

**Stored data:** 0.4.0 stored the device's reading, but not its error, so no earlier finding can be corrected.

**Test:** `TabletTest.aConstantClockErrorDoesNotMisdateAFinding` and `findingsKeepTheirOrderWhileTheClockIsSetBack`. `aRestartRemembersTheClocksHighestReading` now expects the added millisecond.

`UndetectedEarlierDataTest` shows, as a known issue, what the upgrade can neither correct nor flag.
