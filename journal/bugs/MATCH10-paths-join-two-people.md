# MATCH10, MATCH18, RD12: Some paths joined two people without a steward

**Who found it:** model testers, on 0.4.0 and an earlier release.

**How it showed:** A crosswalk or an enrolment accepted a wholly different name (MATCH10). A source's merge, or `--enroll`, ignored a steward's distinction
(MATCH18). A merge that a release before 0.3.0 had not recorded undid a split when it was imported again (RD12).

**Cause:** Each path had its own subset of the checks.

**Fix:** `JoinCheck` serves all of them. An unrecorded event that is dated before the upgrade to 0.3.0, for two ids that were one member before then, goes to a
steward. The upgrade flags the pairs that 0.4.0 joined (RD11).

**Test:** `LinkOrderTest.everyPathRefusesAnotherPerson`, `SplitAfterUpgradeTest.aRepeatedMergeThatAnEarlierReleaseDidNotRecordNeedsASteward`.
