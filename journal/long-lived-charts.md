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

A pointer is a fact of the readings' identifier, so merges and splits move it unchanged. It has the test's code and the archived period.

A rollover copies what it keeps, and the old generation stays, so an archived reading is stored at least twice. Redeliveries are dropped by comparing them with the holder's own archives
that overlap in valid time; readings in order overlap none.

## Results

On four busy cores with 1 GiB heaps, one run each:

| Run | Result |
|---|---|
| 3,650 simulated days, one node | The weight alert fired, and no row was refused. The live heap was 113 MiB on day 365 and 126 MiB at the end. |
| 1.05 million weights in batches of 10,000, three nodes | The last ten batches took 2.5 s, and ten early ones 3.0 s. A page of facts took 1.3 s, and the first read after a merge 1.6 s. |

## What rules and splits see

Rules first saw a pointer as one result without a value. A model tester showed that this reads absence: `inr-overdue` fired after the newer
results were retracted, and 7 of 11 custom conditions were wrong. A pointer is now a candidate for any result of its whole period.

A late lower revision of an archived reading also fired a rule.

| Option | Verdict |
|---|---|
| Search the archives on apply | Not built. Appends read nothing, and a moved archive is in another partition. |
| Mark the row as superseded | Not built. Its redelivery would then be a new variant. |
| **The gateway appends the superseding revisions again** | The record directory already has the highest revision, so rows in order cost no read. |

A split cannot look up a million records in one entry, so it flags both members if an archived reading arrived after a separated alias.
Partially dated readings, and a prefix retraction that withdraws a reading, are no longer archived.

That missed claims sources, which have no such directory, and rows without `groupPrefix`. A chart now archives only what a gateway can find: no claims,
and only prefixes that end in `/` or `#`, as all bundled readers' do. The gateway looks up each such prefix of a row's id. Looking up every prefix would cost about
30 reads a row, and fingerprints in the pointer about 10 MB per million readings.

## Left open

- Readings with equal times are never archived, and rows that an earlier release refused stay quarantined.

## Refusals

A quarantine item per refusal would put its marker into the full chart. Partitions count refused rows instead, and one node copies the sums to the catalog, so that the status and metrics need no remote read.
