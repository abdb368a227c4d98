# Baseline

The first commit on which `storm` completed at full size is `d266520`, tagged `baseline`. Nothing had
been tuned.

```sh
./cireda simulate --scenario storm --dir D --first-cpu 8
```

Hardware: one 32-CPU AMD EPYC virtual machine with 126 GiB and one disk, over loopback. Three nodes
were pinned to 4 CPUs each and the workers to 12 others. **Builds and tests ran on the same CPUs at
the same time**, so these figures bound the commit's speed from below. Compare with it by running the
tag and the candidate alternately on an idle machine.

The second run reused the first one's cluster.

| | Run 1 | Run 2 |
|---|---|---|
| Load average after the timed part | 45 | 135 |
| Violations, unexplained conflicts | 0, 0 | 0, 0 |
| Sync wait p50 / p99 / max | 108 / 333 / 543 ms | 7.1 / 21.0 / 28.3 s |
| Syncs refused at least once, of 6,000 | 0 | 4,570 |
| The generator's own lateness, p99 | 6.5 ms | 67 ms |
| Actions applied, of 1,200,000 | 96.6% | 96.9% |
| Stale packages | 0 | 0 |
| Backfill saved | 36.9 s, 81,000 rows/s | 66.2 s, 45,000 rows/s |
| Backfill reflected | 69.8 s | 127.6 s |
| CPU per node until then | 233 to 246 s | 310 to 321 s |
| Bytes per fact and copy, not compacted | 41.8 | 41.1 |

A package had 8.3 KB and 3.3 recommendations, and a reply 13.6 KB on the wire. The check of run 1
covered 2,000,000 verdicts and 520,320 packages, the preparation included, in under 30 s.

Loading took about 110 s for 2.4M members, 225 s for 30M facts, and 95 s more until no recomputation
was pending.

The report's `readableSeconds` is wrong at this commit: its timer started only after the sampled rows
were reflected. Use `savedSeconds` and `reflectedSeconds`.

## Gain over the baseline

`baseline` and `7261d92` alternated three times on an otherwise idle 32-CPU AMD EPYC virtual machine, nodes
on CPUs 0 to 11 and workers on the rest. Each commit loaded the standard population once. Each run restored a
copy of that stopped cluster and started it, warmed the ingestion path with a 500,000-row `backfill`, and ran
`./cireda simulate --scenario storm --dir D`. The check followed the timed part: no run had a violation, an
unexplained conflict, a refused sync or a stale package. Values are in run order, with the median in bold.

| | `baseline` | `7261d92` | Gain |
|---|---|---|---|
| Sync p99, ms | 211, **229**, 401 | 82, 89, **84** | 2.7× |
| Sync p50, ms | 66, **79**, 108 | **26**, 28, 24 | 3.0× |
| Worst wait, ms | 321, **322**, 609 | 119, 156, **151** | 2.1× |
| Backfill saved, s | 32.5, 31.2, **32.3** | **21.9**, 22.1, 20.7 | 1.5× |
| Backfill reflected, s | **61.8**, 58.2, 65.6 | 39.7, **38.9**, 34.8 | 1.6× |
| CPU per node until then, mean, s | **217**, 210, 228 | 107, **105**, 97 | 2.1× |
| Actions applied, % | 96.4, **96.4**, 96.6 | **95.2**, 95.3, 95.0 | |

Each commit ran its own simulator, and the later one uses less CPU; the generators' own p99 lateness was 4 to
6 ms on both sides. On the candidate, `backfill` followed the first two storms on the same cluster, and `morning`
and `split` followed the first. `failover` was planned too, but did not fit into the time on that machine.

## The second comparison

The same procedure with `a4de245`, whose simulator also sends feed rows beside the warm-up and decodes replies later. No run had a violation.
`backfill`, `morning` and `split` followed each of its storms on the same cluster; the storms within `split` had a p99 of 46 to 49 ms.

| | `baseline` | `a4de245` |
|---|---|---|
| Sync p99, ms | 9,396, 207, **363** | 33, **31**, 29 |
| Sync p50, ms | 3,216, 67, **76** | 12.5, **12.2**, 11.6 |
| Backfill saved, s | 40.0, 30.5, **31.4** | 20.0, **19.7**, 17.7 |
| Backfill reflected, s | 68, 59, **60** | 39, **38**, 38 |
| CPU of the first node until then, s | 240, 197, **218** | **103**, 103, 105 |

The baseline's first run refused 3,522 syncs; the cause was not investigated.

## The release

The review's fixes changed how stores read and drain, so `storm` alternated before and after them. They cost nothing measurable. The first pair had the
most contention from the host. The release was measured later on another machine, alone, with similar contention in its first run. No run had a violation.

| | `c8db0fd` | `51dc566` | `c194b51`, not alternated |
|---|---|---|---|
| Sync p99, ms | 50, 30, **31** | 42, **31**, 30 | 47, 32, **37** |
| Sync p50, ms | 14.8, 11.8, **11.8** | 14.5, 12.1, **12.4** | 15.0, 12.5, **13.5** |
| Backfill saved, s | 21.5, 18.3, **19.6** | 21.2, **19.1**, 18.8 | 22.3, 19.6, **20.9** |
| Backfill reflected, s | 45, **37**, 37 | 43, 37, **38** | 45, 39, **42** |
| `backfill` alone until readable, s | | | 8.3, **8.2**, 7.9 |
| `morning` p99, ms | | | 22, **20**, 18 |
| `split`, ms | | | **117**, 111, 164 |

The release's medians are worse, but within the range of the other two. Whether that is the machine or the commits after `51dc566` was not determined.

`compare-postgres` at `e96bb3d`, on a less busy machine than the release's run, had these medians for the ledger and the peer: a p99 of 38 and 34 ms, 687 and 927 syncs/s, and
384,000 and 176,000 rows/s. `overload` at `d63fe4b` is in [admission](admission.md#recovery-from-overload).

## Gaps found beyond the storm

- **Memory.** `evening` first gave each node a 3 GiB heap and a 3 GiB budget inside 8 GiB. At about 170M facts the
  nodes held 7.3 to 7.9 GiB, the leader had 32 MiB of page cache left, and it stalled for seconds at a time. The nodes were
  restarted with 2.5 and 2 GiB, and the load continued. One got `MALLOC_ARENA_MAX=2` and levelled off at 6.0 GiB, against
  7.5 and 7.6, so about half of the excess is the allocator's. [The cause and the fix](storage-layout.md#native-memory) were found later.
- **Rule preview** was the slowest endpoint: 1.5, 3.3 and 3.8 s at the three sizes of `benchmarks/time-endpoints`, with
  60% of the node's CPU samples in evaluating all twelve rules twice per member. It now evaluates only the rules that differ: 0.34, 0.78 and
  1.4 s with one changed rule. The second run also had other, unrelated commits.
- **Commands at 30M facts.** Three nodes with 4 GiB heaps and the simulator exceeded a 32 GiB machine, and the kernel
  killed a node. That lost the timings of `import`, `backup` and `restore`, and of the slow link at 40 syncs/s.
