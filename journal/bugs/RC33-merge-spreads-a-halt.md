# RC33, RD30: A merge spread a halt to the receiving partition (partly open)

**Who found it.** A model reviewer; a model tester reproduced it.

**How it showed.** A merge in the 3 s after its source partition's loss made an unrelated member of the receiving partition unreadable.

**Cause.** The refusal relied on reports, which show a halt only after 3 s.

**Fix.** Before an entry with imports is submitted, each source partition is read once. That costs one round trip if it is remote.

**Still open.** A source that is lost between that read and the import. An entry that cancels the merge comes too late, because the catalog and any replica that had reached the source have applied it, and may have answered from it.

**Built, and not part of this release: [inline-imports.patch](../inline-imports.patch)**, for `git apply --3way`. The gateway reads the moved facts and actions, and puts them into the entry (`MemberUpdate.Import.rows`, engine version 5), so no replica applies or replays it from the source.
They are right only if the giver does not change before the commit. The log can already check that: for a member with the guard and lease of a previewed split (`SplitGuard`), and for an unlinked patient with the enrolment's claims. A reviewer's filing now declares its facts to that guard too.

| With the patch | |
|---|---|
| Closed | The halt at the commit and at a replay, for a merge, split or link whose giving charts have up to about 25,000 facts, in an entry of up to 8 MiB |
| Still as above | A larger one, a fifth attempt after four voids, a link that batches have voided twice, and entries of earlier releases |
| Cost | The moved rows in the log and the archive, and two reads on the gateway. Beside any other write, a merge or split is first void and takes a lease, so it needs three commits, and batches for its members wait for it. Not measured. |
| Tests that pass | `InlineImportsTest`, `RecordedLogTest`, the four race tests of `core`, and `HaltedSyncTest`, where the known issue moves to a large chart. The simulation compares each entry's rows with what a replica would have read. |
| Changed check | `ConcurrentWriterTest.writersOfOtherMembersAndRecordsVoidNothing` expected one submission of a merge whose giver gets a fact before each. It now expects nine, and every fact. |
| Before it lands | Seed 56 of `SimulationTest.answersMatchOnFurtherSeeds` fails, although its entries' rows are right: the product disputes one revision of two patients of one member, and the model does not. The patch changes the seeds' schedules; which side is wrong was not traced. The other tests of `core`, `server` and `cli` have not all run, and no removal of the guard was seen to fail a test. |

Closing the rest needs a partition that applies other members' entries ahead of an import, which changes the order that digests cover, or a later entry that says that a majority has stored the rows, which needs a look-ahead in every replay. Neither was built.

A restart spread a halt much further, which [NL1](NL1-restart-beside-a-halt.md) fixed.

A feed batch whose record directory is in a halted partition still gets 503. Only that directory knows whether the record was filed with another patient,
so saving the batch without it would leave a corrected record in the wrong chart. That chart cannot be flagged, because it is unknown, and the withdrawal cannot follow later, because an answer as of the batch never changes.
Acknowledging the batch and applying it later would let a read miss an acknowledged write. So every way to accept it weakens a promise. The sender keeps the batch and repeats it.

**Test.** `HaltedSyncTest.mergeIsRefusedBeforeTheHaltOfItsSourceIsKnown`. Expected to fail: `sourceThatIsLostWhileItsMergeCommitsHaltsNoOtherMember` and `feedBatchForAServedMemberIsSavedWhereverItsRecordIsIndexed`.
