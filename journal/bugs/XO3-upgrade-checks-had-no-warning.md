# XO3: The status had no warning while the upgrade checked links and findings

**Who found it:** a model tester. No release had it.

**How it showed:** The manual says to read the quarantine lists once the status has no warning. It had none from the start, and a wrong link among 20,000 got its item 16 s later.

**Cause:** The warning covered only the scan for losses from before 0.4.0.

**Fix:** It also lasts until the last identity check has queued its tasks, the matcher has completed them, and the findings in review are flagged.

**Test:** `UpgradeStepsTest.checksArePendingUntilTheLinksAndTheFindingsAreChecked`.
