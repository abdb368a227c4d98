# H3: Each correction opened another review of one action (also the second case of I9)

**Who found it.** A model tester, on 0.2.0.

**How it showed.** Two corrections and a retraction gave three open items.

**Cause.** Duplicates were removed only within one entry.

**Fix.** A partition indexes each action's latest review. While that is open, a later cause is stored as an update, which gives a
notice. **Still open:** after the cited facts move, the action can have an open review under each of two members. Those are in
different partitions, and apply cannot read another partition's resolutions. Folding them when reading was considered and not
built; it would also remove a retraction from the list of the fact's current member.

**Test.** `ReviewScenarioTest#laterCauseUpdatesTheOpenReviewAndReopensAResolvedOne`. Expected to fail:
`ReviewScenarioTest#actionHasOneOpenReviewAfterItsFactsMovedToAnotherMember`.
