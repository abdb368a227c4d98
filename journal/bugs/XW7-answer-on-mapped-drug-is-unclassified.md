# XW7: An answer about a drug with a mapped local code was unclassified

**Who found it.** A model tester of the tablet app, on a node.

**How it showed.** "Stopped" on metformin under a clinic's local code contradicted nothing and vanished from the chart. "Taking" added a second row, and flagged other rules for 30 days.

**Cause.** A finding repeats its item's code, but belongs to the source `cireda:visit`, which has no code map.

**Fix.** When a finding with an unknown code is applied or filed, `FindingCodes` looks up which source uses that code and display in the member's chart, and stores it in the finding's origin. That source's map then applies, also an `ignore` or a later mapping, and for tablets of 0.4.0. Putting the map's target into the chart item would have covered none of those. Trying every source's map was rejected, since two sources may give one code different meanings.

**Cost and stored data.** One more pass over the chart for such a sync, from engine version 5. Findings that 0.4.0 stored stay unclassified: "Taking" flags its rules until it ends, and "Stopped" must be recorded again.

**Test.** `FindingCodeMapTest`.
