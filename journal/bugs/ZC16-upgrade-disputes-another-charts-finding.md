# ZC16: The upgrade replayed a retraction on the wrong chart

**Who found it:** a model tester, beside [YS1](YS1-upgrade-revives-retracted-finding.md). The model that fixed it found the second case.

**How it showed:** After a merge, the check of a wrong retraction disputed the other member's equal finding, and left the retracted one standing. If one sync had retracted a finding of each member rightly, one of them returned, disputed.

**Cause:** The replay took the merged chart for the chart of that time, and read one member's event for each sync.

**Fix:** It replays each member's event on the findings that this member had then.

**Cost:** None known.

**Test:** `FindingsAfterUpgradeTest.aWrongRetractionDisputesNoFindingThatAnotherChartHadThen` and `theRetractionsOfOneSyncOnTwoMembersThatAreMergedLaterAreRight`. Both failed without the fix.
