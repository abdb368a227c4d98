# Partitions stayed in one zone after a growth, without a warning

**Who found it.** A model tester, by reading the code.

**How it showed.** After a growth from one zone to three, the status promised two zones once the voters had moved, while most partitions had all replicas in the first.

**Cause.** The warning covered only voters, and the planner gave early partitions a third zone before later ones had a second.

**Fix.** The warning names those partitions, and they get the free copy slots first.

Keeping the log until they have moved was rejected. Entries cannot rebuild a partition whose earlier data was lost with the zone.

**Test.** `PlannerTest.growthToThreeZonesGivesEveryPartitionASecondZoneBeforeAnyGetsAThird`.
