# QC4: A shared identifier retracted every claim that has it

**Who found it:** a model tester, on a cluster. It was a regression from 0.4.0.

**How it showed:** A reversal or a replacement named its `prior` claim by a prescription or account number. The member's claims of other dates with that number vanished, without an item.

**Cause:** The fix of FEED3 took every identifier for unique within a member.

**Fix:** If several claims of one type have the identifier, and do not replace each other under it, they are disputed instead.

**Cost:** The claim that was meant is disputed too, because the directory has no dates. While only one claim with the number has arrived, it is taken for the prior one, and a later arrival does not restore it.

**Test:** `ClaimReplacementTest#aNumberThatSeveralOriginalsShareDisputesThem`. The tester's script failed before the fix, and passes.

**Still open:** `AmbiguousWithdrawalTest#aReplacementWhosePriorClaimHasNotArrivedKeepsAnotherWithItsIdentifier` shows that cost, and is expected to fail. No code was tried for it. Until the second claim arrives, the input equals a replacement that corrects its claim's date, so comparing dates would flag ordinary adjustments. Restoring the claim then needs a derived revision above a stored prefix retraction.
