# RC33, RD30: A merge spread a halt to the receiving partition (partly open)

**Who found it.** A model reviewer; a model tester reproduced it.

**How it showed.** A merge in the 3 s after its source partition's loss made an unrelated member of the receiving partition unreadable.

**Cause.** The refusal relied on reports, which show a halt only after 3 s.

**Fix.** Before an entry with imports is submitted, each source partition is read once. That costs one round trip if it is remote.

**Still open.** A source that is lost between that read and the import. Closing it needs the facts in the entry, which is limited to 32 MiB, or a partition that applies other members' entries ahead of the import, which changes the order that digests cover. Neither was built.
A feed batch whose record directory is in a halted partition still gets 503.

**Test.** `HaltedSyncTest.mergeIsRefusedBeforeTheHaltOfItsSourceIsKnown`. Expected to fail: `sourceThatIsLostWhileItsMergeCommitsHaltsNoOtherMember`.
