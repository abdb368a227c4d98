# HF5: A confirmed date of death outlived its correction

**Who found it.** A model tester, on three nodes. It came from the fix of ID1, and is in no release.

**How it showed.** A steward restated a date and then corrected it. After a merge, an unrelated split restored the first date.

**Cause.** The correction kept the report's confirmation, which outranked a merged member's own date.

**Fix.** A steward's new date ends the confirmations, and outranks later ones also on a merged member.

**Test.** `DemographicsTest#correctedDateReplacesAConfirmedOneInEverySplit`.
