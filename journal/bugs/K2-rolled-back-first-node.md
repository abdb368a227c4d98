# K2: A rolled-back first node serves its old history (partly open; the rest has no fix)

**Who found it.** A model tester.

**How it showed.** While the grown cluster was paused, a copy of its first node acknowledged a write that was then lost.

**Cause.** The copy had no record of the growth.

**Fix.** `nodes add` makes the sole voter record the growth before any configuration changes, so a copy from then on never serves.

**Why an earlier copy has no fix.** Stop a one-node cluster, and copy its disk and configuration. Compare two runs:

1. The node is started again. It must serve, with no other node and no operator.
2. The cluster grows. Later the copy is started, and no node of the grown cluster reaches it.

The process reads the same files and receives the same messages in both. The clock is no help, since the stop in run 1 can be of any length.
So it serves in run 2 too. Only a dependence on something outside its machine, or an operator's word at every start, would separate them, and either
ends the promise that a one-node cluster restarts by itself.

**Tried, for old disks of several voters.** Restarted voters waited for every configured node, dead or not. An ordinary restart beside a dead node then never ended, which is [LOG1](LOG1-added-node-never-counts-as-dead.md) for every node;
the set-up of the expected failure hung in the same way.

**Tried, with a tablet's evidence.** A prototype stopped a node when a sync's `lastVerdictTime` was not a time of that device's syncs. On an old disk it stopped at that tablet's first sync, but had acknowledged a feed's write before.
One sync with an invented time stopped a node on its current disk, because verdicts are not signed. It was not kept.

**With an archive.** The head lies outside the nodes' volumes and has the latest topology. A starting node reads its version, and is not ready while its catalog has an earlier one.
That is never so in one history, once the catalog has caught up. Comparing the last entry instead would also stop every cluster whose vouch lost a few entries.
The cost: a hung store delays a start by up to 10 s, and a vouch for disks from before a change of the topology also needs a new `archiveUrl`.
A store that does not answer stops nothing until it does, and a change of voters alone is not in the topology.

**Test.** `GrowthTest.soleVoterRepairsItsStoresAndEndsItsHistoryBeforeTheRestart` and `copyFromBeforeTheGrowthDoesNotServeBesideTheArchive`. Expected to fail: `isolatedCopyOfTheFirstNodeFromBeforeTheGrowthDoesNotServe`.
