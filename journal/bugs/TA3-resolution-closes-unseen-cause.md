# TA3: A resolution closed a split that the steward never saw

**Who found it.** A model tester, while checking the fixes for 0.3.0.

**How it showed.** A steward resolved a harmless correction from a page that was loaded before a split. No review of the split remained.

**Cause.** Since the fix of H3, a later cause updates the open review, and a resolution had no precondition.

**Fix.** A resolution gets 409 `reviewChanged` if the review has a cause after its `asOf`. Programs written for 0.2.0 send only
the id, so the id of an updated review ends in the time of its latest cause, which is the default for `asOf`. To such a program, a
later cause is an item with a new id, as in 0.2.0. It gets 409 for the outdated id, where 0.2.0 resolved the earlier item alone.
Deriving the last read from the audit trail was rejected: two programs can share a token.

The check reads the gateway's snapshot, which can lag, and apply raises causes, so no claim can void the resolution. Its entry therefore
has each member that may hold the action's facts raise again the causes after `asOf`, as a new review. It claims those members, so that
a concurrent merge or split voids it. The cost is a slice per holder, and a repeated notice after such a race.

**Test.** In `ReviewScenarioTest`: `resolutionOfAReviewThatChangedAfterItWasReadIsRefused`, `resolutionWithoutAsOfClosesNoUnseenCause`,
`causeBetweenTheCheckAndTheCommitOfAResolutionOpensAReview` and `resolutionIsCheckedAgainIfTheFactsMoveBeforeItsCommit`.
Also `ReviewPropertiesTest` and `LostUpdateTest#exactlyOneOfConcurrentResolutionsSucceeds`.
