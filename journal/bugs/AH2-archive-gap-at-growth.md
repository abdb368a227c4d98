# AH2: Growing from one voter left a gap in the archive

**Who found it.** A model tester.

**How it showed.** No time from the last segment before the restart to the next checkpoint could be restored.

**Cause.** The grown cluster starts a new log after the old one's last index. The archive is up to 5 s behind, or a whole outage, and nobody could read those entries any more.
Even a current archive got a gap, because each segment repeats its predecessor's last entry, which the new log lacks.

**Fix.** The old voter saves its retained entries in `unarchived/`, encrypted, when it ends the old log. It appends them to the archive once the new log confirms their last one, so an old copy of its disk adds nothing.
The archiver waits for that unless the voter is dead, and takes the repeated entry from the archive. Writing to the archive before the restart was rejected: its outage would keep the cluster down.

**The other paths to a gap.**

| Path | Result |
|---|---|
| A replica that is down, or a backup, fills `logRetentionMiB` | Found by reading. The log was then cut at the stores' flush, even past a healthy archive a few seconds behind. It is now cut at the archive's index first. |
| A restart with a log over its budget | It was cut before any node had read the archive's head. It now waits a minute for that. |
| A change of voters or of the archiver | No gap: a new voter copies the retained log, and every node truncates by the reported head. |
| The unarchived entries alone exceed `logRetentionMiB` | Still a gap, after a warning from 60 s of lag. The alternatives are a full disk or refused syncs. |

**Test.** `ArchiveTest#aWriteJustBeforeTheGrowthFromOneVoterIsRestorable` restores across the growth from the checkpoint before it. `LogRetentionTest`.
