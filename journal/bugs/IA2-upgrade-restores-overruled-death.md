# IA2: A death that a steward removed on 0.2.0 returned

**Who found it.** A model tester, on the first version of the identity fixes.

**How it showed.** It replaced another source's reversed death.

**Cause.** 0.2.0 did not mark overruled reports.

**Fix.** Its reports do not count for a member whose history shows a removed death.

**Test.** `DemographicsTest#unmarkedReportThatAStewardRemovedDoesNotReturn`.
