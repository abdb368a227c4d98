# RD37, RC45, REV3, MATCH13, MATCH14: Four paths forgot a merge

**Who found it:** model testers and a model reviewer, on 0.4.0.

**How it showed:** A survivor whose visit named the merged member waited for the sweep (RD37, RC45). A merged id read as clear (REV3). A link that named a
merged member stayed with the survivor after a split (MATCH13). A preview omitted the merged member's alert that the merge would end (MATCH14).

**Cause:** Each looked only at one of the two members.

**Fix:** The schedule's filter and priority follow the merge tree. Recommendations have `mergedInto`. A link keeps the member that it named, and a split that
separates the two flags both sides; links of 0.4.0 did not store it. A preview also evaluates the merged member's recommendations.

**Test:** `MergedMemberTest`, `MergedMemberAdviceTest`.

`UndetectedEarlierDataTest` shows, as a known issue, what the upgrade can neither correct nor flag.
