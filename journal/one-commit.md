# One commit per sync

## Problem

In 0.5.0 a partition renewed an offered package if its member's recommendations were unchanged. The gateway then built the package, chart included, and compared
its digest with the tag that the tablet had sent. So a renewal needed the chart, which a cold gateway derived from every fact, and each change that only the gateway saw
cost a second entry. After a feed had touched 11% of the charts, 36% of the visit syncs' actions were sent to the log twice.

## Options

| Option | Result |
|---|---|
| The partition computes the catalog's part of a package too | Not built. Three replicas would look up demographics and probable matches on their apply loops, and that lookup can read the store. |
| The log voids the entry if the catalog has changed | Not built. It needs a register or claim per member on every sync, and a void entry is a second commit too. |
| A stored `last_append_time` per member | Not built. Compaction drops redeliveries, so the time would need a field in `ChartIndex` and a rule for charts of earlier releases. |
| **The gateway compares the tag before it plans; the partition compares the chart's last change with the package's issue** | No new stored state |

The tag has 44 bits of a digest of the catalog's inputs, and 20 bits for the seconds until time alone may change the chart. I first planned 16 bits of minutes; a chart
that expires within a minute would then have been issued at every sync. The slice carries the earliest deadline of its offers, which also covers the next source to fall
behind, because a gateway's catalog has the time of its last entry and not the present one. A deferral's end is in the state, so the partition tests it exactly.

The stored time of a chart's last change is equal on all replicas, but can fall with a compaction. The cache therefore holds only an upper bound. A bound at or before the issue proves
the renewal on the apply loop. At first, any other sent the slice to a worker, which reads the tail. In a storm beside a backfill nearly every member has a new row, and only 19% of the slices were then decided on the apply loop.
The time of an append that compacted nothing is exact until the next append, so it now proves the change too. Only a doubt still needs the read, and the cache cannot change an outcome.

## What it costs

- Any appended row issues a package with a chart again, even a claim that no section shows. The chart and the versions are still omitted from the reply if the tablet has them.
- A change of rules or terminology issues every package again, and so does the upgrade.
- The comparison after the commit stays, without the chart. It repeats the sync if the catalog changed a package during the milliseconds between plan and entry.

## Checks

`RenewalTest` compares the held packages with a first download after each of 640 random syncs, and requires one entry for each. I disabled six conditions in turn. Five
failed at once. The comparison of unknown records survived, because the test had no recomputation and a pending member is always issued again; it now evaluates members in between, and has a case for that condition.

The timings are with those of [the visit sync](visit-sync-time.md).
