# OPS1, SPEC12: The writer was chosen without regard to its store

**Who found it.** A model tester.

**How it showed.** The writer restarted without its volume, and archived into the empty mount point with a lag of 3 s and no warning. A last node without `archiveUrl` stopped the archive, and its lag of 0 silenced the alert.

**Cause.** Only the process that had seen a head knew that an archive existed, and the writer was the last ready member whatever its store held.

**Fix.** The writer logs the archive's progress once a minute, with the digests of the URLs through which it was written. Every node probes its own store against that, and reports the result. The writer is the last ready node whose store has the archive. A new one starts only under a URL that never held it, or after an operator has created the object that the warning names, and only once no ready node may have the earlier one. The lag is NaN where it is unknown, comes from the log after a restart, and a node without the setting keeps the log for the others.

**Rejected.** Writing into the empty store under a lasting warning: it fills the disk below the mount point, and the log would be cut at that copy's index. A random id: two writers that start together could log the losing one.

**Cost.** An archive that is really lost now waits for an operator, where 0.4.0 started it again. The first test replaces the one that asserted that restart. One catalog entry a minute, and three small requests per node every 5 s.

**Test.** `ArchiveTest#anEmptyMountPointGetsNoArchiveUntilThatIsConfirmed`, `#aLastNodeWithoutAnArchiveAndWithADamagedTableIsAvoided`, `DamagedArchiveTest`, `ArchiveSweepTest`.
