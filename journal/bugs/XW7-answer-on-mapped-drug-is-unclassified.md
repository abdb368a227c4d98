# XW7: An answer about a drug with a mapped local code was unclassified

**Who found it.** A model tester of the tablet app, on a node.

**How it showed.** "Stopped" on metformin under a clinic's local code contradicted nothing and vanished from the chart. "Taking" added a second row, and flagged other rules for 30 days.

**Cause.** A finding repeats its item's code, but belongs to the source `cireda:visit`, which has no code map.

**Fix.** When a finding with an unknown code is applied or filed, `FindingCodes` looks up which source uses that code and display in the member's chart, and stores it in the finding's origin. That source's map then applies, also an `ignore` or a later mapping, and for tablets of 0.4.0. Putting the map's target into the chart item would have covered none of those. Trying every source's map was rejected, since two sources may give one code different meanings.

**Cost and stored data.** One more pass over the chart for such a sync, from engine version 5. The upgrade's check of findings gives one that 0.4.0 stored a revision with its source, if that source maps the code then. Other findings get no revision, which would reopen the decisions that cite them, so a mapping that is added after that check does not reach them.

**Test.** `FindingCodeMapTest`, and `FindingsAfterUpgradeTest.anAnswerAboutADrugTakesTheCodeMapOfItsItem`, which failed without the repair.
