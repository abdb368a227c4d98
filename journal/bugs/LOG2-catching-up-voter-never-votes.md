# LOG2: A voter that was catching up never voted

**Who found it.** A model tester.

**How it showed.** The leader of three was lost while a returning voter caught up. The other two elected nobody.

**Cause.** Whether the voter might vote early was decided only when all voters replied, and was false while two had recovered.

**Fix.** The condition is gone. A voter that has its terms votes for any log that reaches its target, which is all that the invariant asks.

The model had checked only safety. `LivenessSchedule` now runs it in fair rounds with the production `ExclusionPolicy`, and found this outage on three, four and five voters before the fix.

**Test.** `ReturningVoterTest.voterThatCatchesUpElectsTheCompleteLogAfterTheLeadersLoss`; the mutants `NO_VOTE_DURING_CATCH_UP` (liveness) and `VOTE_BELOW_TARGET` (safety).
`VoteGateTest` had asserted the refusal, and now asserts it for a log below the target and for an old term.
