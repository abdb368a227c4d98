# O7: After the upgrade from 0.1.0, a source erased a death and undid a correction

**Who found it.** A model tester, on 0.2.0.

**How it showed.** Another source's first `alive` removed a death, and an old A08 restored a wrong birth date.

**Cause.** 0.1.0 kept no statements, so each first one counted as the newest and as the death's author.

**Fix.** A death without a report is a steward's, so a source's reversal of what it reported to 0.1.0 is quarantined. A dated
statement whose value 0.1.0 stored after that date is a repeat, and corrects nothing.
That alone failed the reproduction, in which 0.1.0 had stored neither birth date. So a first statement dated before the upgrade
never corrects, and is quarantined if it contradicts.

**Test.** `ReconciliationTest`, `DemographicsTest#sourceCannotRemoveAStewardsDeath`.
