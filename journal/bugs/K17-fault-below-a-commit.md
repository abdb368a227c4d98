# K17: A store that lost rows answers until its scrub (partly open)

**Who found it.** A model tester.

**How it showed.** The manual listed it; an edited only replica answered too.

**Cause.** An edited store was held back only if it had peers, because a harmless inspection left the same mark as a write.

**Fix.** The store now tells the two apart. An only replica whose sequence number another program has raised refuses, and the status asks for a restore.
One that was only opened still serves.

Deleting table files through RocksDB raises no sequence number, and a one-node cluster then answered without its facts. Each store now lists its table files in `tables`, after each merge and at its open and close.
An only replica that another program has opened refuses if a listed file is gone. The cost: so it does after that program's harmless compaction, until the operator deletes the list.

**Still open.** A loss that leaves no evidence: a wrong compaction, or, on an only replica that crashed, another program's addition of files, or deletion of those that the list did not have yet.
Scrubbing before each start takes hours on a large store,
and would not close it, because a compaction can go wrong right after a scrub. Only checking every read against a second replica or a hash tree would.
The first ends the promise that one replica suffices; the second is a new storage format, and was not attempted. No crash or disk fault causes it, since files have checksums.

**Tried.** Each merge hashed its column family at one snapshot, before and after. Every run spans all keys, so the cost grows with the square of the store:
after 100, 300 and 1,000 flushes of 50 kB it had read 7, 11 and 40 times the merged bytes. The expected failure, whose loss is outside a merge, still failed.

A second prototype hashed only the rows whose keys are in a merge's input files, before and after. In 200 flushes of 0.5 MB, with a compaction filter that dropped rows, it reported 15 merges, and none without the filter.
The checks took 9.5 s beside 0.95 s of merging. RocksDB installs a merge's output before the check can read it, so the store answered from it for up to 1.4 s, and a loss outside a merge stays unseen. It was not kept.

RD18 follows from this bug: a chart's checkpoint that was derived from such an answer outlasts the store's repair. It has no test of its own.

**Test.** `SupervisionSimulationTest.onlyReplicaThatAnotherProgramHasWrittenDoesNotAnswer` and `onlyReplicaWhoseTableFilesAnotherProgramHasReplacedDoesNotAnswer`;
`StoreTest.onlyTableFilesThatAnotherProgramRemovedCountAsLost`.
Expected to fail: `storeThatLostRowsBelowACommitDoesNotAnswerBeforeItsScrub`.
