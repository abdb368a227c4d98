# Lists whose first page has the first items

## Problem

A filtered list scanned 64 rounds and then returned what it had. After about 45,000 resolved reviews the first page of open ones was empty, as was a member's
actions after 240 days of syncs (NEW17, found by a model). Audit trails by member or actor, packages by clinician, unlinked patients, traces and changes had the same limit.

## Decision

From engine version 4, a page is empty only at the end of its list. An index only skips rows, so a page is the same before and after its index is built.

| List | Index |
|---|---|
| A member's actions, reviews and audit trail; an actor's trail | Id and system time, in the row's partition. Of consecutive uploads, [only the first](sync-cpu.md#changes). |
| Open reviews | The catalog's set of rows with an open item, and a log of the rows that left it. A read as of T takes the set and the log after T. |
| Unlinked patients | The catalog's unlinked holders; those linked since are skipped locally |
| Packages by clinician, traces, changes | None: they scan the member's events. An index would double the writes of every sync. |

A versioned set of open reviews was rejected: like the quarantine table, it would be scanned past every resolved item.

Earlier releases' rows are indexed by a gateway, which sends the keys in bounded entries. Letting each partition scan for itself looked simpler, but a sync may be
applied ahead of an earlier slice, so replicas would have scanned different rows.

With 60,006 resolved reviews, the first page had the open one. It took 12 to 138 ms of CPU over the run on a busy machine, with no trend.

## Merged members

A survivor's lists merge those of every member in its merge tree (NEW16). Copying rows at the merge would make that entry unbounded and need undoing at a split.

## Actions past 1 GiB

A retraction, merge or split that stops scanning now opens one `incompleteScan` review. The index of actions by time does not remove that scan, which needs them by
cited record, which [summaries](bugs/K49-action-scan-in-apply.md) provide.
