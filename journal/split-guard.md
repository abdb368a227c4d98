# Ordering a split against concurrent writes

## Problem

A split checked `previewAsOf` against its snapshot, and nothing voided it if a fact or an action committed before its entry (TS6). The batches that did claim its
members voided it at every attempt, so a steady feed got it a 503 (TS7). A model found both.

## Options

None was timed.

| Option | Why not |
|---|---|
| Every batch and sync claims its members | 25 more keys per sync in the leader's table, under its lock, and a change of leader voids every sync in flight |
| A register per source or per device cursor | A busy source starves the split, and a device that gets its first package meanwhile is missed |
| A preliminary entry changes `epoch` | Each split voids every request in flight, so a script of splits starves large batches |

## Decision

A writer changes one shared register, unless a lease exists; then it claims its members. The split depends on both, so the lease affects only its progress, and is not stored.
A voided split takes a lease of twice its attempt's duration plus 500 ms. Writes that claim its members wait, except syncs.

# Losses before the scan reaches them (TS8)

Flagging every unscanned member would give `cannotAssess` to 8M members for about three hours, and scanning before the first request would stop them for as long.
A gateway instead runs the scan's step for a member before a sync or a read of current advice names it, once per identity version. A read with an explicit `asOf` writes nothing.
Writing its test showed that the scan missed a chart that had been merged into a member enrolled after the upgrade.
