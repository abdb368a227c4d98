# Where a sync's CPU time goes

## Problem

After the [redesigns](sync-redesigns.md), a sync cost 5.5 ms of CPU at 1,800 syncs/s beside 20,000 rows/s, against 4.7 in 0.3.0. Three times PostgreSQL's rate needs about 2.7.
Most of those changes had been smaller than the drift between two runs, so their own gains were unknown.

## Method

Three nodes with 1 GiB heaps and the generator share 4 virtual CPUs of a busy Xeon machine, which has no hardware counters. Scenario `profile` runs at scale 0.06, with 320 syncs/s and 3,555 rows/s,
after 100 s of warm-up. Three things make that comparable:

- **Rounds of 50 ms and flushes every 40 s**, in a private build. A round and a file then hold as much as at five times the rate. Without this, the log took 1,290 µs per sync instead of 420.
- **A different build or option on each node**, where all write the same rows. Equal nodes differ by under 2% in their event loops and apply loops, whereas two runs differ by up to 20%.
- **Figures from different runs are scaled** so that the TLS handshake, which no change touches, takes 350 µs. That is about its cost on the benchmark machine.

## Cost beside floor

`88ab51e7`, one async-profiler profile of 25 s, scaled. Floors are for warm caches on an idle core, from microbenchmarks and a prototype.

| Step | µs per sync | Floor |
|---|---|---|
| TLS handshake | 350 | 210 to 255 |
| Sockets, TLS records and HTTP | 308 | 90 |
| zstd, both ways | 152 | 95 |
| Sign | 33 | 24 |
| Parse; plan; assemble; render | 69; 128; 216; 87 | 95 together |
| Log, three voters | 339 | 100 to 250, estimated |
| Apply loops: route; parse; decide; conflicts; commit | 61; 61; 226; 72; 77 | |
| Drain; flush; merge, with the feed's facts | 235; 152; 402 | 220 with the row above, without the feed |
| The feed's 11 rows: ingest, apply, recompute | 585 | 345 |
| The event feed's thread; the review index | 461; 50 | |
| Compilers; collector | 247; 189 | |
| Periodic tasks, a fifth of this at 1,600/s | 361 | |
| **Total** | **4,858** | **1,180 to 1,375** |

## Tried without a change of code

| Option, on one node beside the default | Event loops | Apply loop | Decision |
|---|---|---|---|
| The JVM's default inlining limits | −3% | −5% | Not kept: the compiler takes 30% more, which [restarts](restart.md) pay for |
| Compact object headers and wider type profiles | +1% | +1% | Not kept |
| One event loop instead of four | −6% | | Not kept |
| One loop that polls every 25 ms, as it would every 5 ms at five times the rate | −11% | | Not kept: up to three more waits per sync, and one loop is too few for JSON |

We had guessed that steps cost twice their floor because each starts with cold caches, and that running several syncs' steps back to back would recover most of that. It recovered a tenth of the handshake.
The rest is probably the other hardware thread of each core.
