# S5: A leader with a damaged segment never rebuilt a follower

**Who found it.** A model tester.

**How it showed.** The empty follower waited indefinitely, and the others reported nothing.

**Cause.** The appender retried a failed read without reporting it.

**Fix.** A failed read of an entry or of the snapshot ends the leader's session, so its files are checked and another voter leads.

**Test.** `DamagedFileTest.leaderThatCannotReadAnOldSegmentLetsAnotherVoterRebuildAnEmptyOne`.
