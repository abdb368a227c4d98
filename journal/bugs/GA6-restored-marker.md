# GA6: An undone merge into a full chart still left its marker

**Who found it.** A model tester, on the fix of HA8.

**How it showed.** If any row reached the full chart before the split, the small member stayed `cannotAssess`.

**Cause.** Compacting the tail again quarantined the marker itself, and the split restored it with the facts.

**Fix.** A quarantined copy of a replaced marker is skipped.

**Test.** `MovedFactsReadTest#factsThatAFullChartRefusedLeaveWithTheirIdentifier`.
