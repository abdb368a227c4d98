# TA3: A resolution closed a split that the steward never saw

**Who found it.** A model tester, while checking the fixes for 0.3.0.

**How it showed.** A steward resolved a harmless correction from a page that was loaded before a split. No review of the split remained.

**Cause.** Since the fix of H3, a later cause updates the open review, and a resolution had no precondition.

**Fix.** A resolution takes the page's `asOf`, which the console always sends, and gets 409 `reviewChanged` if the review has gained
a cause since. A request without it still resolves the review as it is then: refusing those would break existing programs. The check
precedes the commit, so a cause in the milliseconds between them is resolved too. Its device is notified in either case.

**Test.** `ReviewScenarioTest#resolutionOfAReviewThatChangedAfterItWasReadIsRefused` and
`LostUpdateTest#exactlyOneOfConcurrentResolutionsSucceeds`.
Expected to fail: `ReviewScenarioTest#resolutionWithoutAsOfClosesNoUnseenCause`.
