# GATE6, GATE1, GATE2, GATE8, GATE14: Reads that stalled or exhausted a node

**Who found it.** A model tester.

**How it showed.** Four pages of candidates stopped a node's syncs for a minute (GATE6). One page of events or candidates exhausted the heap (GATE1, GATE2), and so did 16 merge previews (GATE8). A device's page never answered (GATE14).

**Cause.** A virtual thread is never preempted. The pages counted items, or only some bytes. A preview kept its first chart while it waited for the second one's permit. The device's page read the caseload once per listed package.

**Fix.** Only syncs and status requests run on virtual threads. A page of candidates ends at 65,536 comparisons or 2 MiB, and one of events counts patient ids, summaries and tasks. A preview takes one permit for both charts. The device's page skips times at which the device did not sync, and members that it has found.

**Earlier answers.** As of an earlier engine version, the new limits are 8 times higher for candidates and 4 times for events. Only a page beyond them ends earlier than it did; the list stays the same.

**Test.** `BoundedReadTest`, `OutboundApiTest#aPageOfEventsCountsItsPatientIds`.
