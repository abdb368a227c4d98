# IB4: An unrelated split revived a correction that an earlier split had reverted

**Who found it.** A model, with a seeded test of repeated merges and splits.

**How it showed.** A corrected a birth date while merged into C, left, and was merged again. Splitting off a third person gave C
that birth date, and the third person lost a steward's edit.

**Cause.** The search for the remaining value passed over the first split, and found its author linked.

**Fix.** Identifiers that left in a reverting split do not count as authors before it.

**Test.** `RepeatedSplitTest`.
