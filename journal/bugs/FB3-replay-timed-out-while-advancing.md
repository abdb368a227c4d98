# FB3: A slow replay failed a backup or a restore

**Who found it.** A model tester, by reading.

**How it showed.** The last 64 MiB of a replay had 60 s in all. A merge or split also failed it if its entry had been queued for 60 s behind others.

**Cause.** Both timeouts measured the length of the queue, not a stall.

**Fix.** `ReplayMonitor` fails a replay only when no partition has committed anything for 60 s.

**Test.** `BackupReplayTest.aReplayThatAdvancesHasNoTimeLimit` and `anImportThatIsNeverAnsweredFailsTheReplay`, on a simulated clock.
