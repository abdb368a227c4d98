# IB5: A death that was reversed twice returned in a split

**Who found it.** A model, with a seeded test of repeated merges and splits.

**How it showed.** During a merge into a dead member, a source reversed, repeated and reversed a death. The split restored it as a
steward's.

**Cause.** The second reversal had no effect, and erased the time of the first.

**Fix.** The time of the last effective reversal is stored separately.

**Test.** `SplitTest#deathReversedTwiceDuringAMergeStaysReversed`.
