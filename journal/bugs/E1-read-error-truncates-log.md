# E1: A read error truncated an intact log

**Who found it.** A model tester.

**How it showed.** One `EIO` at each voter's start left a healthy cluster without its acknowledged writes.

**Cause.** Ratis throws a plain `IOException` both for a failed read and for a bad entry, and the scan took either for damage. The voter then still counted as having its log.

**Fix.** `StoredLog` reads each file whole and judges it in memory, so an I/O error only fails the attempt. A failure of Ratis's start discards nothing. A voter whose log ends before its commit mark, or was cut at damage that is no torn write, counts as having lost it. Each start reads the closed segments once more.

**Test.** `DamagedFileTest.readErrorDiscardsNothing`. `DamagedFileTest.voterThatCutItsLogCountsAsHavingLostIt`.
