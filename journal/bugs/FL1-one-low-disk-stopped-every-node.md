# FL1: One voter's low disk made every node unready

**Who found it.** A model tester, by reading the fix for OA2. Release 0.4.0 does not have it.

**How it showed.** With under 128 MiB free on one voter's log disk, no node was ready while any partition had one open replica, as during a restart beside a damaged store.

**Cause.** Each voter declared the log full by its own disk, although the other voters could commit and later truncate without it. Ticks, however, stopped only if that voter was the leader.

**Fix.** Nodes report their log's space, and the log is full only if the voters with space are no majority. One that has been silent for under 30 s counts, since it may be restarting.
The cost: in those 30 s, or while it is not needed, the voter can fill its disk, and then needs 64 MiB freed, as in 0.4.0.

**Test.** `ReportDecisionsTest.oneVoterWithoutLogSpaceIsNeededOnlyOnceAnotherHasBeenDownForLongerThanARestart` and `votersWithoutLogSpaceAreNeededUnlessTheOthersAreAMajority`.
