# CI8: An archive that began after a change of nodes did not stop old disks

**Who found it:** CI, in `GrowthTest`, on a machine that was fast enough to finish the growth before the archive's first entry.

**How it showed:** A copy of the sole voter from before the growth became ready beside the archive, although [K2](K2-rolled-back-first-node.md)'s fix says that it waits.

**Cause:** The product. A head took its topology only from the entries in its segments. So an archive that began after the last change had none, as when it is added to a running cluster, and one with a gap could have an outdated one.
A restore reads the suspensions and the replaced secrets there too.

**Fix:** The writer also gives the head the topology that its own catalog has applied (`HeadTopology`). It submits a barrier after reading it, and uses it only in a segment that has that barrier.
A topology ahead of the head's last entry would make a current node look outdated.

**Cost:** One empty log entry for a topology that the head lacks. The format is unchanged.

**Test:** `GrowthTest.copyFromBeforeTheGrowthDoesNotServeBesideTheArchive` keeps its case, and has a second whose archive begins after the growth. Both failed without the fix.

**Second reader:** A model found `GrowthTest` as strict, and tried late archives on real nodes, once each: after a growth, from 0.4.0 through the upgrade, and in a restored cluster. Current disks served after kills and an added node,
a copy from before the growth waited, and both restores had every member. Suspensions, removed nodes and gaps were not tried.
