# HB5: A split in two steps repeated a correction over a steward's edit

**Who found it.** A model tester, on the second version of the identity fixes.

**How it showed.** A mistyped birth date returned.

**Cause.** As HB4.

**Fix.** As HB4.

**Test.** `SplitTest#splitInTwoStepsRepeatsNothingThatAStewardOverruled`.
