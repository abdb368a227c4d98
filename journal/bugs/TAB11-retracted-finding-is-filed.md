# TAB11, HIST7: A retracted finding was filed, and its retraction could not be

**Who found it:** two model testers.

**How it showed:** A finding and its retraction were both conflicts. Filing the retraction first got 404, and filing the finding charted the withdrawn value. Once a disputed finding had moved to the split's target, its retraction could be filed under neither member.

**Cause:** Each review was resolved without the other, and a retraction was sought only in one chart that its own package led to.

**Fix:** A retraction in review marks the findings that fit it. `FindingFiling` follows those findings to every chart that has them or their markers. Filing a marked finding withdraws it, and filing the retraction first withdraws the finding's markers, so that its own filing charts nothing.

**Test:** `FindingReviewTest.aRetractedFindingIsNeverFiled` and `aFindingInReviewCanBeRetractedWithALaterPackage`. `FindingPropertiesTest` files in random order and accepts no refusal.
