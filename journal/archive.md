# The continuous archive

## Problem

A backup was a manual, unencrypted full copy on one node, and a restore lost everything since. A model's review of 0.3.0 named three traps: Ratis segments lack final system times, delivered entries lack
register updates, and the replay read a merge's imports from the live cluster.

## Decisions

None of the options was timed. The cost under load and the time of a large restore are not measured.

| Question | Choice | Rejected |
|---|---|---|
| Finding the newest object | A `head` object and a linked list of segments. It needs no listing, and shows a missing last segment. Two writers at once each write a whole list, so no lock is needed. | Names by index: a directory would be listed at each change of writer, with 6M objects a year |
| Registers at T | The checkpoint's, with the cursors and the topology's version taken from the replayed entries. The other registers are only compared with an upper bound, so old values are safe. | Exporting all registers with each segment: over 100,000 every 5 s, and T only at a segment's end |
| Identity of a table file | A hash of its name, size and last 16 KiB, which hold RocksDB's session id | A hash of the content reads every store at each checkpoint. Node and name repeat after a rebuild. |
| Encryption | Tink's AEAD on objects of about 8 MiB | Streaming AEAD and multipart uploads: more code, and a checkpoint closes after 30 s without a read |
| Revocations after T | Entries just after T, inside the lost interval | Applying them at T changes answers as of T |

## What failed

SeaweedFS 4.18 refused some uploads with "The Content-Md5 you specified is not valid" while the AWS client sent its default checksum in a trailer. The test passed anyway, through retries; the log showed it.

**Test.** `ArchiveTest`.
