# W5: A split to a new id copied the other person, and left the visit

**Who found it.** A model tester, on 0.2.0.

**How it showed.** A woman with a visit was merged into a man and split to a new id. Her results belonged to a copy of him, and
her nurse got his package.

**Cause.** A new target copied the split member, and merged members moved only when they were the target.

**Fix.** As E5. A new target also starts from the merged member that brought the identifiers.

**Test.** `SplitTest#newTargetGetsTheMergedMembersDemographicsAndVisit`.
