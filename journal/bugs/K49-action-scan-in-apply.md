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

**What that left.** The scan grew with the member's actions, up to 1 GiB. Reads of that partition waited for it, and so did its syncs that needed a worker, because a member
was not cached or out of date. An index of all actions by version was rejected, because every sync would write it. A count per version would not do:
the selection keeps one action per version and device, and a member can have any number of both.

A second model read the scan and found no small fix. Its counts are rows that the entry writes, so every replica needs them at that entry. Counting later would show
a review with a wrong count in between, and a lower limit than 1 GiB would leave out actions. Both give a wrong answer to shorten a wait, and the wait loses nothing.

**Summaries (0.4.0).** Both arguments assumed that an index must be current. One that covers only old events can be written late, because the scan reads the rest as before.

- About once per MiB of a member's events with actions, a sync writes a request: one empty row, by a deterministic sample, with no read. The upgrade's build of the action index does so for earlier releases' events.
- Every 5 s one node reads the requested members' unsummarized events, outside of apply, and logs one summary per MiB: the count and last event of each version and device, the times of their events, and 16-bit hashes of the cited records.
- A retraction finds the summaries by the hashes of its records, and reads only the events with a selected action. Past the first 4 MiB of selected actions, any scan takes the counts.
- A summary's key has the time of its own entry. A merge's import can be read at any later time, and must not see later summaries, because they attach the same counts to other actions of the same version.

| Option | Result |
|---|---|
| Summarize inside the sampled sync | About 1% of the syncs would need a worker, and wait behind bulk slices: that is the p99. Not built. |
| A lower limit, and a later scan of the rest | A merge's survivor would lack actions meanwhile. Not built. |
| Summaries | With 900,000 small actions (5 MB of events) a merge reads under 1.5 MiB, as with 300,000. |

The unsummarized events are 1 MiB on average, plus those of the last 5 s; the limit of 1 GiB and its review remain for a node that cannot keep up. Three costs still follow the member's age, at a lower rate:
a merge reads every summary; a split, and the check after a change of rules, also read each version that has an action; and a retraction reads the rows that the member's merges passed on.

**Test.** `LargeRowTest#findingAMembersActionsReadsLittleMoreThanItSelects`. The two `retraction…` cases there check that the shortcuts lose no action.
`SliceQueueTest` covers the passing. `LargeRowTest#scanDoesNotGrowWithTheActionsThatItOnlyCounts`. `ActionSummaryTest` compares the reviews with and without summaries, also for events of engine version 3.
The remaining wait is the expected failure `SliceQueueTest#noOtherMembersSyncWaitsForARunningIdentityChange`.
