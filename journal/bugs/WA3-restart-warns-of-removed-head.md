# WA3: A plain restart warned that the archive's head was removed

**Who found it.** Two model testers.

**How it showed.** Four restarts of the archive's writer or of all nodes logged that warning four times, and the status showed it. The archive was intact.

**Cause.** The previous writer finishes its segment after the next has read the head. That counted as a failure of the store.

**Fix.** A writer that finds a head at least as late as its own opens the archive again, with the usual checks of its history. A missing or earlier head is still a warning.

**Cost.** None known.

**Test.** `ArchiveSimulationTest#aHandoverBetweenWritersIsNoWarning`, which was seen to fail.
