# Enrolment and matching in bulk

## Problem

On 24 machines, `a5388061` [enrolled 14,000 members/s](age.md#one-reduced-run), against 57,000 for 0.2.0. On three nodes, a feed of a million patients was saved in 128 s and matched after 335; the goal is 300.

## Cause

In 0.3.0 the catalog enrolled a member without a read. Matching and latent quarantine items added a lookup per member, per link and two per strong identifier, all on the apply loop. Nearly all are of absent keys, and each
searches the Bloom filter of every sorted run, so its cost grows with the catalog. The matcher compared one patient at a time.

## Options

| Option | Verdict |
|---|---|
| A flag per table that is still empty | Not built. It stops helping at the first latent item, and never helps members or strong identifiers. |
| The gateway marks the members that it found to be new | Not built. It changes the log's format, and covers one of the four lookups. |
| **The record directory's in-memory filter, for any table** | Chosen. No stored format changes, and the gateway's planning and the matcher gain too. |

A filter costs a scan of its table. It is built once the table's misses have cost about as much, so a restarted node scans nothing large until a bulk load begins.

## Own gains

One node with a 1 GiB heap on 4 virtual CPUs of a busy machine. CPU time in µs per member, for 600,000 members of the standard population, in three alternating runs:

| | Apply loop | Drain | Gateway |
|---|---|---|---|
| 0.3.0 | 6, 6, 6 | 2, 2, 2 | 30, 30, 35 |
| Before | 25, 26, 30 | 9, 10, 10 | 51, 52, 62 |
| **Filters (`ca0709d3`) and a larger ring (`18e9dc6f`)** | 12, 13, 11 | 7, 7, 7 | 23, 22, 19 |

The apply loop now reads nothing for a new member. It still takes twice as long as in 0.3.0, because it derives and writes the member's 4 to 6 index keys. That allows about 80,000 members/s; the rate on a cluster was not measured.

The ring matters only where a batch did not fit, as with a roster's strong identifiers on this heap. There the apply loop had spent 13 of 25 µs inserting rows, which the drain's thread now does.

`time-matching` with 240,000 members and 100,000 patients, one run each, gave equal links and candidates:

| µs | Apply loop, per member | Apply loop, per patient | Planning, per patient | Matcher, per patient |
|---|---|---|---|---|
| Before | 38 | 100 | 162 | 116 |
| After | 18 | 47 | 120 | 101 |

`9d204add` spreads the matcher's comparisons over all cores while no tablet syncs. It saves no CPU time, and this machine had no free core to show its gain: the matcher ended 11 s after the feed instead of 13.

## Result

Three nodes of 4 cores on a quiet 32-core machine, 2.4M members and a million patients, one run each. The later run did not check the links' accuracy.

| Seconds | Roster | Feed saved | Matched |
|---|---|---|---|
| Before | 110 | 128 | 335 |
| `d9ea172a` | 80 | 103 | **164** |

## What remains

- A roster that precedes its sources costs 40 µs a member and replica in the rules, against 16 otherwise. No rule can be skipped while a source is behind.
- Three quarters of the matcher's time go to grading, mostly to the block reads of the member index and of the members.
