# Ten years of five-minute readings

## Problem

A monitor filled its identifier's 100,000 revisions on day 336. Later rows got 200, raised no alert and showed in no status (NEW18, found by a model).

## Options

| Option | Verdict |
|---|---|
| Raise the limits, and stream the chart | Not built. A cold evaluation would read a million rows, and a merge would write them in one entry. |
| Store rows that no rule reads elsewhere | Not built. Weights are read, and the rules can change. |
| Remove old readings in place | Not built. `pendingRecompute` and page order as of earlier times would change. |
| **Start a new generation of the chart, with pointers in place of old readings** | A read opens the generation of its `asOf`. |

A pointer is a fact of the readings' identifier, so merges and splits move it unchanged. It has the test's code and its newest archived time but no value, so the rules'
existing handling of unusable results flags exactly the rules that look back that far.

A rollover copies what it keeps, and the old generation stays, so an archived reading is stored at least twice. Redeliveries are dropped by comparing them with the holder's own archives
that overlap in valid time; readings in order overlap none.

## Results

On four busy cores with 1 GiB heaps, one run each:

| Run | Result |
|---|---|
| 3,650 simulated days, one node | The weight alert fired, and no row was refused. The live heap was 113 MiB on day 365 and 126 MiB at the end. |
| 1.05 million weights in batches of 10,000, three nodes | The last ten batches took 2.5 s, and ten early ones 3.0 s. A page of facts took 1.3 s, and the first read after a merge 1.6 s. |

## Left open

- Rules, and a split's restoration of withdrawn or aliased records, see only the current generation. A late lower revision of an archived reading therefore counts for rules, though not in lists.
- Readings with equal times are never archived, and rows that an earlier release refused stay quarantined.

## Refusals

A quarantine item per refusal would put its marker into the full chart. Partitions count refused rows instead, and one node copies the sums to the catalog, so that the status and metrics need no remote read.
