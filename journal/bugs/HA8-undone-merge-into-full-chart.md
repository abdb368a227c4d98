# HA8: An undone merge into a full chart left a member without facts

**Who found it.** A model tester, on 0.2.0.

**How it showed.** After the split it had no facts and no alert, and stayed `cannotAssess`.

**Cause.** The merge quarantined the facts, and the split moved only their marker.

**Fix.** From engine 3, the facts that a chart refused move with their identifier and replace the marker. Refusing the merge
instead would race with arriving rows, and not repair earlier merges. Only a move with a marker scans the source's quarantined
facts. If they exceed 100,000 or 32 MiB, they stay quarantined and the member flagged (K64), as does a member that 0.2.0 has
already split.

**Test.** `MovedFactsReadTest#factsThatAFullChartRefusedLeaveWithTheirIdentifier`.
