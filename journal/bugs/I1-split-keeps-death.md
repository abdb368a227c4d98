# I1: A split left the other person's death and birth date on the member

**Who found it.** A model tester, on 0.2.0.

**How it showed.** After a wrong merge, a reported death and a split, the living member had `deceasedAt` and no alert, and the
deceased one was alive.

**Cause.** Statements were written into the member without their origin, and a split moved only identifiers.

**Fix.** A source patient records its corrections and the time of its death report. `SplitDemographics` reverts what only the
moved side wrote, from the member's own version history, and applies it to the target. A death is attributed by its value, so
merges that 0.2.0 made split rightly too. Rejected: updating the merged-away member with each statement, which fails when a merge
is reversed one source at a time. The first version also walked back through earlier dates of death; the property test showed that
it stopped at a date that the source had since corrected. Members that 0.2.0 already split are not repaired.

**Test.** `SplitTest#deathAndCorrectionFollowTheirIdentifier`, `#stewardsDeathReturnsThroughAMergeChain` and the seeded
`#restoresMembersAfterSplit`.
