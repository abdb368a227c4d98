# RB7: After a change of time zone, a later version loses silently (open)

**Who found it.** A model tester, on the fix of K33.

**How it showed.** An allergy list after "no known allergy", a change after a repeated new order, and a claim's same-day
adjustment were each dropped without an item.

**Cause.** Revisions come from local times, which the change of zone shifts ([K33](K33-repeated-hour.md)).

**Fix.** Not attempted yet.

**Test.** Expected to fail: the three tests in `VersionOrderTest` that are marked K33.
