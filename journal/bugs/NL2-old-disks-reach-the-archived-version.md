# NL2: Old disks passed the archive's check by changing their own topology

**Who found it.** A model reviewer suspected it; a model reproduced it.

**How it showed.** Four nodes started on old disks while their archive hung, and one was removed, as in the lost history. They stayed ready after the archive answered.

**Cause.** [K2](K2-rolled-back-first-node.md)'s check compared only the numbers of the two versions.

**Fix.** A node remembers when it last saw each version. An earlier version at or after the time of the archive's last entry proves another history. The same run now ends unready, and its control on current disks stays ready.

A node that restarts after such a change has forgotten those times, and they prove nothing if the other history wrote to the archive later. Both remain cases of K2: the archive did not answer at the start.

**Cost.** None known.

**Test.** `ArchivedTopologyTest.oldDisksThatReachTheArchivedVersionByTheirOwnChangesStayOutdated`, which failed without the fix.
