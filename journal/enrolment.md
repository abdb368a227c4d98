# Enrolment and matching in bulk

## Problem

On 24 machines, `a5388061` [enrolled 14,000 members/s](age.md#one-reduced-run), against 57,000 for 0.2.0. On one node, a feed of a million patients was saved in 128 s and matched after 335; the goal is 300.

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
