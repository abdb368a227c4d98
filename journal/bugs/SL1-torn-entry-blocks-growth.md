# SL1: A sole voter that had once dropped a torn entry could not grow

**Who found it.** A model developer, who checked whether a log that was set aside can enter another history.

**How it showed.** The three voters of the successor history never created their log.

**Cause.** `log/damaged` outlived the history. Its presence tells the other voters that a log was lost, which forbids creating one. A whole log in it
could also have been put back as the successor's.

**Fix.** It moves to `superseded/` with the old history's log.

**Test.** `MembershipTest.successorHistoryStopsTheSoleVoterAndStartsFromItsState`, with a torn entry.
