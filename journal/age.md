# What grows with age and width

## Problem

A model ran five simulated years on 0.3.0. After 90 days at 60,000 visits a day, a restarted node spent 9 s scanning past visits, once per concurrent caller.

## The `decade` scenario

One run at commit 1d2e7e36, before the changes below: `scale=0.1`, one node with a 1 GiB heap, one watermark per phase, on four shared CPUs, in 20 minutes. All 215,194 verdicts and 80 as-of answers were read back unchanged.
The stores reached 307 MiB, so they did not exceed the caches. Times are noisy; rows include about 40 for reading the metric.

| Cost | Year 1 | Year 10 |
|---|---|---|
| Sync: CPU, ms | 10 | 36 |
| Sync: rows; reply bytes | 53; 7,542 | 95; 7,712 |
| Restart: CPU, s; rows | 24.0; 85,618 | 24.3; 380,301 |
| Live heap, MiB | 223 | 339 |
| First page, rows: a member's actions; audit trail | 507; 507 | 517; 507 |
| Open reviews | 419 | 754 |
| A trace | 179 | 1,481 |
| Unlinked patients | 1,583 | 45,065 |

The goal of 1.2 times is missed. Still open:

- **Chart summaries.** In year six, 71% of the CPU samples were in `ChartSummarizer`, which parses a whole chart. It needs to add only the new facts to a cached summary.
- **Unlinked patients.** The cost was the same for a page of 1 and of 25, and mostly decoding charts. Probably these are the patients that only a quarantine item names: they are indexed, read and then left out.
- **Traces** scan a member's events from the first.

## Visited members

| Option | Result |
|---|---|
| An index by start time | Another row per visit on every node, and a build after the upgrade. Not built. |
| Seek past each member's history | 8M seeks. Not built. |
| Seek past each clinician's history | Chosen: two seeks per clinician, on the existing table. With 3,654 visits it reads under 20 rows instead of all. |

The filter is now built again daily, because it only ever gained members. Other callers do not wait; they seek.

The first visit write after a restart took 2.3 s of process CPU time after one day, 2.0 s after 30 days, and 1.9 s for eight at once; one run, at a load average of 46 to 92.
On 0.3.0, in other runs, it took 0.5 s after one day and 2.2 to 3.0 s after 30. The growth is gone; the higher cost on day one is not explained.

## Width

The catalog's caches had fixed sizes, and every node loaded every device's members into them. They now take shares of the heap. If all members do not fit, a node loads only those of devices that have synced through it in four days.
Loading only those in every case was rejected: after a failover, each first sync would miss. A sync whose caseload is not cached reads it on a worker. A credential that is not cached is still read on the event loop.

No gain is measured, and the 185 ms of 24 machines was not reproduced on one. Two responders per partition were not tried.
