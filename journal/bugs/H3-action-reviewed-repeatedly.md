# H3: Each correction opened another review of one action (also the second case of I9)

**Who found it.** A model tester, on 0.2.0.

**How it showed.** Two corrections and a retraction gave three open items.

**Cause.** Duplicates were removed only within one entry.

**Fix.** A partition indexes each action's latest review. While that is open, a later cause is stored as an update, which gives a
notice.

After the cited facts move, two members' partitions can each raise an item, and neither can read the other's. Reads therefore join
them: an item that was raised while the action had an open one counts as that one's update. Each resolution of such a review is also
in the catalog, from which every partition learns that the next cause needs a new item. Handing the open review's id over with the
facts was rejected, because it misses causes that the giving member raises later. The cost is a read of the member's versions for each
listed or counted review, and a scan per further holder. A first version joined only 32 holders, so a retraction after more merges
opened a second review. The scans now run in batches, without that limit.

**Test.** `ReviewScenarioTest#laterCauseUpdatesTheOpenReviewAndReopensAResolvedOne`,
`#actionHasOneOpenReviewAfterItsFactsMovedToAnotherMember`, `#actionHasOneOpenReviewAfterItsFactsPassedManyMembers` and `ReviewPropertiesTest`.
