# UP1: A correction after the upgrade sometimes leaves a needless flag

**Who found it:** CI, in `TwoUpgradesImportTest`. A regression from the fix of [FEED11](FEED11-reversal-misses-its-fill.md).

**How it showed:** The case "a correction keeps the later result of a standing order" had the right facts, and also a flag, in three of four runs. The item told a steward to withdraw the other draw, which was right.

**Cause:** 0.2.0 stored two draws as one record. A correction of the first gets a record of its own, and the upgrade's scan copies the overwritten draw there.
If the correction came first, `UnmatchedChanges` found no earlier version under that id, and disputed the record that still had it. With the scan turned off, every run had the flag.

**Fix:** A record that the upgrade separates counts as having an earlier version.

**What failed:** Importing after the status had no warning. Probably the status was read before the scan became pending; that was not traced.

**Cost:** None known.

**Test:** `LossAfterUpgradeTest.theCorrectionOfAReplacedDrawLeavesNoItemBeforeOrAfterTheScan` runs both orders, and failed without the fix. `TwoUpgradesImportTest` has no exemption.
It now reads its results after the scan, because another case expects an item of that scan.
