# The continuous archive

## Problem

A backup was a manual, unencrypted full copy on one node, and a restore lost everything since. A model's review of 0.3.0 named three traps: Ratis segments lack final system times, delivered entries lack
register updates, and the replay read a merge's imports from the live cluster.

## Decisions

None of the options was timed.

| Question | Choice | Rejected |
|---|---|---|
| Finding the newest object | A `head` object and a linked list of segments. It needs no listing, and shows a missing last segment. Two writers at once each write a whole list, so no lock is needed. | Names by index: a directory would be listed at each change of writer, with 6M objects a year |
| Registers at T | The checkpoint's, with the cursors and the topology's version taken from the replayed entries. The other registers are only compared with an upper bound, so old values are safe. | Exporting all registers with each segment: over 100,000 every 5 s, and T only at a segment's end |
| Identity of a table file | A hash of its name, size and last 16 KiB, which hold RocksDB's session id | A hash of the content reads every store at each checkpoint. Node and name repeat after a rebuild. |
| Encryption | Tink, on objects of about 8 MiB | Whole files and multipart uploads: more code, and a checkpoint closes after 30 s without a read |
| Pruning | Weekly generations that share no file, deleted by prefix. That also removes the parts of failed uploads and the segments of a second writer. It costs a full copy a week. | Mark and sweep: a second writer can reuse a part between the mark and its deletion, and S3 cannot refresh an object's age. Reference counts need the lock that the design avoids. |
| Expiry | By age and by the count of generations with a checkpoint | By age alone: a wrong clock would delete the times before it, which are the ones that an operator then needs |
| Reaching an early T | The head lists the checkpoints, and segments that change access link to each other | Walking back from the head: 17,000 objects for each day since T |
| Revocations after T | Entries just after T, inside the lost interval | Applying them at T changes answers as of T |

## Cost

Single runs on one node with four shared CPUs:

| Run | Result |
|---|---|
| `benchmarks/time-archive`, 40 syncs/s beside a backfill and a split of 30,000 facts | Highest lag 5.9 s. The thread that archives the log took 0.28 of the node's 57 CPU seconds. 16 MB of log and 60 MB of stores were restored in 18 s. |
| `benchmarks/time-archive` on the standard population, with 50 syncs/s and the backfill; engine version 5 | A first checkpoint of 2,605 MiB in 115 s, during the devices' preparation, and then a lag of at most 5.3 s. With 216 MiB of log, it was restored in 46 s. The checker read the restored cluster 9,544 times, repeated 1,000 of the old cluster's reads, and found no violation in 1.3M verdicts and 3.4M rows. |
| 1.2 GiB of stores that do not compress | First checkpoint in 83 s, with the polls of `verify`. Restored for three hosts in 22 s. |

## What failed

SeaweedFS 4.18 refused some uploads with "The Content-Md5 you specified is not valid" while the AWS client sent its default checksum in a trailer. The test passed anyway, through retries; the log showed it.

The writer never read `head` again (AH1, found by a model tester). After a volume was unmounted it went on extending a list whose earlier objects were gone, with a lag of 3 s and no warning.
It now compares the head before each replacement, and checks a checkpoint's parts before it is published.

The first run of `enterprise` had no checkpoint after 610 s: it uploaded 12 MiB/s of 8.6 GiB. The same rate was in the table above, and went unnoticed. The JVM uses the AES instructions only from compiled code,
and a few calls with 8 MiB each never get compiled. One thread also read, encrypted and synced in turn, and a restart's background work slowed it to a tenth.

| Encrypting and decrypting 8 MiB; four rounds of six, on shared CPUs | CPU, ms |
|---|---|
| Tink's AEAD on the JDK's provider | 352 to 394 |
| The same with Corretto's provider installed, which would change TLS in the whole process | 11 to 21 |
| Tink's streaming AEAD in segments of 4 KiB: chosen | 84 in the first round, then 23 to 33 |

Four stores are now uploaded at once, and load slows a checkpoint that the archive cannot do without to a third, not a tenth. The gains of those two are not measured separately.
After all three changes, one node on four shared CPUs uploaded 900 MiB that do not compress in the 16 s after its start, and `verify` read them in 4.4 s; one run.

**Test.** `ArchiveTest`, `RetentionTest`.
