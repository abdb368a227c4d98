# K49: The scan for undermined actions delayed its partition

**Who found it.** A model tester, from what the journal and the manual of 0.2.0 recorded.

**How it showed.** A retraction or merge under 800 MB of one member's actions delayed another tablet's sync by up to 3.7 s.

**Cause.** Apply read and decoded all of the member's actions with their notes, mostly only to count them.

**Fix.** An event with over 4 KiB of actions gets a copy with abridged texts, if that is under half its size (engine version 3). After 8 MiB of
events the scan reads the copies. Actions that it does not select are counted per citation without being decoded, which writes the same rows
in every engine version. It costs up to half again the storage of such events, and reviews beyond those 8 MiB show 200 characters of a note.

| Slowest other sync during a merge; three nodes on six cores of a busy machine | Before | After |
|---|---|---|
| 100,000 actions with notes of 8 KB; the copies alone; three runs after, two before | 1.7 to 1.8 s | 0.7 s |
| 2 million actions without notes; the counting alone; one run each | 1.8 s | 0.9 s |

The retractions took 0.05 to 0.23 s, except in the two runs that shared their cores with each other: 1.8 s before and 10.9 s after. That was not
profiled; the probable cause is that a recomputation holds its partition at background priority. The remaining 0.7 s is probably the up to
8 MiB of actions that a merge passes on. Events that earlier releases stored have no copies, and are still read whole.

Other members' syncs already passed a queued retraction, but an identity change counted as concerning everyone. They now pass that too, which changes no row.
On three nodes with one partition, the slowest other sync during the merge of 100,000 actions with notes fell from 1,806 to 101 ms; one run each.

**Still open.** The scan grows with the member's actions, up to 1 GiB. Reads of that partition wait for it, and so do its syncs that need a worker, because a member
is not cached or out of date. An index of all actions by version was rejected, because every sync would write it. A count per version would not do:
the selection keeps one action per version and device, and a member can have any number of both.

A second model read the scan and found no small fix. Its counts are rows that the entry writes, so every replica needs them at that entry. Counting later would show
a review with a wrong count in between, and a lower limit than 1 GiB would leave out actions. Both give a wrong answer to shorten a wait, and the wait loses nothing.

**Test.** `LargeRowTest#findingAMembersActionsReadsLittleMoreThanItSelects`. The two `retraction…` cases there check that the shortcuts lose no action.
`SliceQueueTest` covers the passing. Expected to fail: `LargeRowTest#scanDoesNotGrowWithTheActionsThatItOnlyCounts`.
