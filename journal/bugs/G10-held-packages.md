# G10: A list of held packages stopped a node

**Who found it.** A model tester, on 0.2.0.

**How it showed.** After a merge, 10,000 held ids with one system time ended each node that got them.

**Cause.** The same event of 1.6 MB was read once per id, all at once.

**Fix.** Each event is read once, in bounded batches.

**Test.** `LargeRowTest#heldPackagesOfOneSyncShareARead`.
