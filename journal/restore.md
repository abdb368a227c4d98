# Restore

## Problem

After a restore, a read as of a time after the backup returned 200 with another answer than before. A token revoked after the
backup worked again. An applied action, resent, was rejected as `unknownPackage`, and nobody was told.

## The lost interval

| Where its end is fixed | Assessment |
|---|---|
| By the restore command, in the copied catalog | It uses one machine's clock, and misses what the old cluster serves between the restore and the start. |
| **By a log entry that each restored node commits before it is ready** | It uses the cluster's clock, and reaches rebuilt nodes and later backups like any other row. |

The entry is triggered by a marker file and not by the backup's manifest, because a cluster that release 0.1.0 restored long ago
still has that manifest, and its whole later history would have become lost. Growing from one node copies stores the same way
and loses nothing, so it writes no marker.

A package id holds its system time, so the interval also identifies lost packages. Their actions keep the verdict `unknownPackage`,
which released clients know, and gain a review item. The item shows no summary: the restored cluster can give the cited version
number to other content. The first version of the change would have shown that content, or failed on a version that no longer exists.

## Tokens

The backup cannot know which tokens were revoked later, so the only safe default is that none survives.

| Option | Assessment |
|---|---|
| Raise every credential's generation | The lost interval may have issued, and revoked, the next generations too. |
| **A new cluster secret** | It also ends signing keys that were revoked later, and needs no stored state. |

The cost is registering every device again. `--keep-tokens` avoids it for an operator who has a record of the revocations, and [confirms](bugs/RC21-backup-revives-tokens.md) having repeated them.
