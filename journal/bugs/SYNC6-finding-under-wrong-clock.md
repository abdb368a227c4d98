# SYNC6, HIST8: A finding kept an impossible start

**Who found it:** two model testers.

**How it showed:** Under a clock that was reset to 1970, a weight was applied, but no chart or rule had it (SYNC6). A finding with a future date kept that date (HIST8).

**Cause:** Only the instant was bounded, and only from above.

**Fix:** A start that equals the device's clock, and precedes the cited package ([ZH1](ZH1-slow-clock-reverses-findings.md)), becomes the package's time; an end that would then have passed moves with it. A future date is dropped with its instant. The origin keeps the stated time. The Java tablet's default time never falls.

**Stored by 0.4.0:** Such a finding starts before its package. The upgrade adds a revision with the times that the new rule gives (`EarlierFindingCheck`).

**Test:** `FindingReviewTest.aTimeFromAResetClockStartsWithThePackage` and `onlyAStatedDateInTheFutureIsReplaced`; `FindingsAfterUpgradeTest`.
