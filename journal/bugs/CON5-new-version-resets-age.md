# CON5, ADV13, ADV10: The worklist understated how long an alert had waited

**Who found it.** A model tester of 0.4.0.

**How it showed.** A worse result moved an alert of 59 hours to the end of the list, and reset the gauge. After an upgrade from 0.3.0, the list was in the order of the members' first evaluation.

**Cause.** Age and order came from the current version's key, which for a version of 0.3.0 had the time of its announcement.

**Fix.** A critical version that replaces an undecided critical one stores the first version of that run, and is listed at that version's key. The first evaluation after an upgrade from before the feed indexes the standing versions at their own times. A run starts no earlier than the version that stood at the upgrade to 0.5.0. In a cluster that came from 0.3.0 through 0.4.0, each member's first evaluation under 0.5.0 does the same. Its state records that, so earlier answers keep the announced keys.

**Cost.** One field in a version, and one read of the replaced version when a critical one is reissued.

**Test.** `WorklistTest#newEvidenceKeepsTheAgeAndThePositionUntilADecision`, `#anUpgradeKeepsTheOrderAndSaysFromWhenDecisionsCount`, `#twoUpgradesKeepTheOrder`.
