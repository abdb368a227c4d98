# CA5: A page of unlinked patients ends elsewhere after the upgrade (not a bug)

**Who found it.** A model tester, on the fix of V13.

**How it showed.** As of one time, 0.2.0 gave 5 patients and `next`, and this release gives 10. The whole list is the same.

**Cause.** The fix of V13 ends pages differently, for every `asOf`.

**Fix.** None: 0.2.0 had no stable answer to preserve. A second model tester confirmed that on 0.2.0 alone. As of one time, later
rows gave 25 different first pages, and with this report's data 300 later patients cut the page from 5 to 3. This release gave one
answer.

**Test.** `EvaluationPropertiesTest#laterPatientsChangeNoPageOfUnlinkedOnes`.

**The worklist (open).** Its page also ends after a bounded scan, of an index for a recent `asOf` and of the event feed for an older one, so a short page can end at two points. The whole list is the same.
A second model found no fix by reading the code, and built none. A bound that counts only standing items is the same for both scans, but leaves that of the feed unbounded. Never pruning the index makes every recent page read all outdated keys.
`WorklistPageTest` shows it as a known issue.
