# XO6: With edited rules, the upgrade left the rules off for a disputed death

**Who found it:** a model tester. No release had it.

**How it showed:** A cluster of 0.4.0 had edited rules, and an open item that disputed a death. After the upgrade the member had no alert, flag or warning, until a node restarted.

**Cause:** Only a submitted entry raises the engine version, and the only one at the start was that of the bundled rules' replacement. Without it, the repair saw version 4 and returned. The first requests were also planned for version 4.

**Fix:** `UpgradeSteps` raises the version in an entry of its own, before the other steps.

**Test:** `UpgradeStepsTest.theEngineVersionRisesBeforeServingAlthoughNoRulesAreReplaced`.
