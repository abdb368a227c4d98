# XH1, XH2: The dispute of a death depended on one identifier

**Who found it:** a model tester, on a build before 0.5.0.

**How it showed:** A roster's death on 1970-01-01 was not disputed if the member had no identifier of a registered source yet (XH1). A split that moved the member's first identifier took
the dispute along (XH2). Both left every rule off, without a flag.

**Cause:** The dispute existed only as an item under the member's first registered identifier.

**Fix:** The member stores its disputes. Each link, merge and split gives an open one an item under an identifier that the member has. Until it has one, the member is
evaluated as living, and an enrolment with `confirm` ends the dispute. After a split, the item under the moved identifier stays open too.

**Test:** `DisputedDeathTest.aPlaceholderDeathOfAMemberWithoutARegisteredIdentifierIsDisputed`, `anOpenDisputeStaysWithTheMemberWhenItsIdentifierLeaves`.
