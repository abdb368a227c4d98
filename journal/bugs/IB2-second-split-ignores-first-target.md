# IB2: A second split ignored the target of the first

**Who found it.** A model, with a seeded test of repeated merges and splits.

**How it showed.** A was split off as N, N was merged again, and A was split off as M. A steward's edits of N were lost, and N's
visits and death stayed with the stranger.

**Cause.** A member's own identifiers excluded those of every member merged into it, so N had none. Neither had a member that
splits had put above the one it was once merged into.

**Fix.** A new target owns the identifiers of the member that it started from, and a member keeps those that it once brought. The
reference model and the history checker follow.

**Test.** `SplitTest#visitOfASplitsTargetFollowsItThroughAnotherSplit`, `#memberKeepsItsIdentifiersWhenASplitReversesAMerge`;
`RepeatedSplitTest`.
