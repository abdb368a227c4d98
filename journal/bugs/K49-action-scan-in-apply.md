# K49: The scan for undermined actions delays its partition (open)

**Who found it.** A model tester, from what the journal and the manual of 0.2.0 recorded.

**How it showed.** A retraction under 800 MB of actions delayed another tablet's sync by up to 3.7 s.

**Cause.** Apply reads the member's events with their notes, up to 1 GiB, to count every undermined action.

**Fix.** None. A lower limit would drop reviews. It needs an index of actions by version, written by every sync and built for
stored events, which was not attempted. Memory is bounded, and the wait ends by itself.

**Test.** `LargeRowTest#findingAMembersActionsReadsLittleMoreThanItSelects`, which is expected to fail.
