# I2: Two strangers stayed merged after both links were undone

**Who found it.** A model tester, on 0.2.0.

**How it showed.** link(A, B), link(B, C), unlink(A, B), unlink(B, C) left C in A, and C's result suppressed A's alert.

**Cause.** An unlink moved only the identifiers of its own link.

**Fix.** `UnlinkPlan` takes along the patients that were linked through the moved side, tries the link's other side if that fails,
and answers 409 if another link or merge still joins the two.

**Test.** `IdentityEventTest#unlinkSeparatesOnlyItsOwnPair`, `#unlinkOfPatientsWhoAreStillLinkedThroughAThirdIsRefused`.
