# CA5: A page of unlinked patients changes at the upgrade (open)

**Who found it.** A model tester, on the fix of V13.

**How it showed.** As of one time, 0.2.0 gave 5 patients and `next`, and this release gives 10. The whole list is the same.

**Cause.** The fix of V13 ends pages differently, for every `asOf`.

**Fix.** Not attempted. A model reviewer suggests keeping the four rounds of 0.2.0 for times before the upgrade, and counting only
the charts that existed at the upgrade.

**Test.** None yet.
