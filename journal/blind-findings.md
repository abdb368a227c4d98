# Findings without a read of the chart

## Problem

In 0.5.0, a member with findings made each of three replicas parse the whole chart, and run all twelve rules again after each relevant finding and each applied decision.
The apply workers took 185 to 257 ms of a visit sync's CPU time ([measurements](visit-sync-time.md)). Yet a visit's findings affect 2 of the 12 rules, and most are vital signs that no rule reads.

## Options

| Option | Verdict |
|---|---|
| One replica evaluates and logs a memo, as after a feed | Not built. It adds a round trip to every visit sync, and saves under 2 ms of the 6 ms floor. |
| Select the rules by the value sets that their source names | Not built. It needs no stored state, but the allergy rule would run for every drug, and a kept due time could never move later. `staleAt` would then differ from a full evaluation's. |
| Keep each rule's dependencies in the member's events | Not built. It spares one read, but every sync without findings would copy about 150 more bytes per member. |
| **Keep them in the table of evaluations, and their union in the head** | Chosen |
| A separate class for the order of engine version 5 | Not built. Version 5 is the same procedure with every relevant finding affecting every rule, so a few gates replace a copy of 250 lines. The recorded logs and the killed 0.5.0 node replay to the same rows and answers. |

A rule's dependencies are its read set, the filter of its supporting records and its due time. Its outcome needs no field, because the state has it already. New facts of a feed and timers use the same selection.
Every rule still runs after a correction, a change of rules or of the kinds that are behind, and for a truncated chart.

## What the first design missed

- **Batching changed the result, in 0.5.0 too.** An unknown outcome keeps the standing version. Previews compared with the *written* version, so if one finding withdrew a warning and the next made its rule unknown, one request kept
  the warning and two did not. `VisitPropertiesTest` found it in one of 40 seeds. We had planned to preview only the rules with a citable version. Now every affected rule is previewed at each finding, against its previous preview.
- The table of dependencies in memory reads ahead from the store, which would overwrite an evaluation that the same slice had not committed. Findings therefore bypass the pending marks, and are tested against the head.
- An as-of read treats a fact as read if its id passes the filter of cited records. That filter has 64 bits, so an unread finding would often have shown `pendingRecompute` for good. A finding's id is new, so it is exempt.
- If the entry has just evaluated the member for a feed, its findings have that evaluation's system time. Even unread ones must then be counted, which takes an evaluation of no rule.
- Rules shared one context, which credits a deadline to its first reader. Each rule now has its own. Earlier engine versions keep the shared one, because a flag in it carried over from rule to rule.
- A finding never causes a rollover, since its own entry could not read the result. A sampled append only compacts.

## Each change by itself

| Change | Its own gain |
|---|---|
| Blind appends and selected rules (`88f19ab0`), still parsing the chart once per member | Apply workers: 257, 185 and 191 ms per sync became 63, 59 and 66. Reference cluster, 20 syncs/s, checked. |
| A worker reuses the findings that the apply loop decoded; evidence is compared by record id; no second write (`46da9823`) | Decoding fell from 4% of the workers to under 1%. One profile each of a single node on a busy machine, which shows no other difference. |
| Visited members' profiles are cached | The read was 7% of the workers, and 8% of recomputation. Not measured afterwards. |
| A flush after 4 s of apply time | Not measured. Before, an interval had at least 32 MiB of log, however long that took to apply. |

## What remains

With [snapshots](rule-input-snapshots.md), the workers' profile is flat. These are shares of one node's workers at 60 syncs/s beside a feed, with native calls, before the cache of profiles:

| Step | % |
|---|---|
| Reading the snapshot and the chart's tail | 19 |
| Adding later blocks, and rewriting or rebuilding the snapshot | 29 |
| Rules, with the decoding of their value sets | 8 |
| Reading the replaced versions, and comparing evidence | 8 |
| Writing versions and evaluations | 9 |
| Syncs with a retraction, which read the whole chart | 3 |

A "taking" of a cited drug makes a new version with a copy of all its evidence and watermarks, on every replica. Evidence by reference would cut the reads, writes and merges together, but changes the stored format.
A member that is pending when its findings arrive still restores its snapshot twice.

In one run with JSON syncs of 200 actions on 10 members of 3,000 facts, on four busy CPUs, decisions alone took 26 ms of CPU time, with six vital signs per member 44, and with twelve statements as well 233.
A reconciliation is thus still nine times as expensive: each statement runs its rules and compares their evidence.
