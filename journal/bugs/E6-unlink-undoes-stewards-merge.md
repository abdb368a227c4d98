# E6: A source's unlink undid a steward's merge

**Who found it.** A model tester, on 0.2.0.

**How it showed.** After a link, a steward's split and a steward's merge, the unlink got 200 and split the member.

**Cause.** Only the source's latest change of the pair was checked.

**Fix.** The two ids must have shared a member ever since the link.

**Test.** `IdentityEventTest#unlinkDoesNotUndoAStewardsLaterMerge`.
