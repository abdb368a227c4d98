# IB15: A later report hides that a steward recorded a death

**Who found it.** A model developer, with `SplitControlTest`.

**How it showed.** A steward recorded B's death, and a source later reported it too while B was merged into A. After the split B
had the source's date. After a second merge and split, the living A kept B's death.

**Cause.** `findStewardDeath` judged from the patients' latest state, so any later report looked like the author.

**Fix.** It reads the patients as of the write. Only deaths from before 0.3.0 are still inferred.

**Test.** `SplitControlTest`.
