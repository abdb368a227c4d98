# FI3: A link's item stayed open after its cause had ended

**Who found it:** a model developer, by reading.

**How it showed:** A source corrected the number that a spouse's record had taken from the member. The member stayed `cannotAssess` until a steward resolved the item.

**Cause:** The matcher only opened items.

**Fix:** It closes the item of a link that holds again, and those of the other members that the patient might have been. Such an item opens again for the same cause.
A refused statement has items of its own, which stay open, because the stored link cannot show that it is settled. So do the items of 0.4.0.

**Test:** `NeedlessDoubtTest.anItemClosesOnceItsLinkHoldsAndOpensAgainForTheSameCause` and the two tests after it.
