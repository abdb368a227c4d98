# K17: A store that lost rows answers until its scrub (partly open)

**Who found it.** A model tester.

**How it showed.** The manual listed it; an edited only replica answered too.

**Cause.** An edited store was held back only if it had peers, because a harmless inspection left the same mark as a write.

**Fix.** The store now tells the two apart. An only replica whose sequence number another program has raised refuses, and the status asks for a restore.
One that was only opened still serves.

**Still open.** A loss that raises no sequence number: a wrong compaction, or files deleted from an only replica through RocksDB. Scrubbing before each start takes hours on a large store,
and would not close it, because a compaction can go wrong right after a scrub. Only checking every read against a second replica or a hash tree would.
The first ends the promise that one replica suffices; the second is a new storage format, and was not attempted. No crash or disk fault causes it, since files have checksums.

**Test.** `SupervisionSimulationTest.onlyReplicaThatAnotherProgramHasWrittenDoesNotAnswer`.
Expected to fail: `storeThatLostRowsBelowACommitDoesNotAnswerBeforeItsScrub`.
