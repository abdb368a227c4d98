# Findings as offline commands

**Problem.** What a nurse measured or learned at a visit could not be recorded, so no rule saw it.

- **An action, not a feed.** `observe` and `retract` share the outbox's sequence numbers, and with them deduplication.
  They become facts of the reserved source `cireda:visit`, so rules and reads as of a time need no special case.
- **The partition decides disputes.** A finding that may belong to another person after a split waits for a steward,
  who files or discards it. The first version let a steward file it under any member; only related members are allowed now.
- **A decision survives the clinician's own finding.** The finding issues a new version of the recommendation that she
  just decided. `MemberState.continuations` records that the decision applies to it.

**Limits.** A split disputes at most 5,000 findings. After a recall the outbox keeps an unacknowledged finding, encrypted,
because it must be sent again. The model of the core's `SimulationTest` has no findings.
