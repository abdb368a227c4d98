# OB4: A rebill after the upgrade was ignored

**Who found it:** a model tester, while checking the fixes.

**How it showed:** 0.2.0 stored an undated reversal or rejection. The rebill or paid claim gave no fill and no flag.

**Cause:** 0.2.0 marked only tied retractions in the directory, and stored a rejection as a final cancellation.

**Fix:** In an upgraded source, an undated tied row is compared with the chart. A stored rejection cannot be told from a
cancellation, so the paid claim is quarantined.

**Why it stays flagged:** 0.2.0 wrote the same retractions, with the same revision, for `outcome: error` and `status: cancelled`. An undated paid claim
follows the first and precedes the second.

**Second reading:** A second model, which did not write the fix, confirmed this in 0.2.0's `ClaimResources`: one flag selects the line and prefix
retractions for both inputs, and no message is kept. Applying the paid claim would revive a cancelled fill on a repeated import, and ignoring it would
lose a paid one.

**Test:** `TwoUpgradesImportTest`, the undated rebill and the paid claim.
