# RC33, RD30: A merge spread a halt to the receiving partition (partly open)

**Who found it.** A model reviewer; a model tester reproduced it.

**How it showed.** A merge in the 3 s after its source partition's loss made an unrelated member of the receiving partition unreadable.

**Cause.** The refusal relied on reports, which show a halt only after 3 s.

**Fix.** Before an entry with imports is submitted, each source partition is read once. That costs one round trip if it is remote.

**Still open.** A source that is lost between that read and the import. Closing it needs the facts in the entry, which is limited to 32 MiB, or a partition that applies other members' entries ahead of the import, which changes the order that digests cover. Neither was built.
Facts in the entry are right only if the member does not change between the read and the commit. The log can check that only if every sync and fact batch claims its members.
An entry that cancels the merge comes too late, because the catalog and any replica that had reached the source have applied it.
A design that avoids both: no replica applies an import until a later entry says that a majority has stored its rows, or else defers it and suspends the member. It needs a look-ahead in every replay, and a further commit per link. It was not built.

A restart spread a halt much further, which [NL1](NL1-restart-beside-a-halt.md) fixed.

A feed batch whose record directory is in a halted partition still gets 503. Only that directory knows whether the record was filed with another patient,
so saving the batch without it would leave a corrected record in the wrong chart. The sender keeps the batch and repeats it.

**Test.** `HaltedSyncTest.mergeIsRefusedBeforeTheHaltOfItsSourceIsKnown`. Expected to fail: `sourceThatIsLostWhileItsMergeCommitsHaltsNoOtherMember` and `feedBatchForAServedMemberIsSavedWhereverItsRecordIsIndexed`.
