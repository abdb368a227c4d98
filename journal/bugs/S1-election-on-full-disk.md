# S1: An election on a full disk discarded every log

**Who found it.** A model tester.

**How it showed.** All three term files were empty, no leader was elected, and a restart set every log aside.

**Cause.** Ratis renames its temporary file even after a failed write. The exception ended its election thread unnoticed, and an unreadable term file counted as a damaged log.

**Fix.** `TermFile` replaces Ratis's writer by reflection, adds a checksum and ends the session on a failure. The end of a role's thread does so too. Term and configuration files are rebuilt from the log or a checksummed copy. A voter without a log takes back the last one set aside if it verifies, which repairs what 0.2.0 left. A change of term costs one more directory sync.

**Test.** `DamagedFileTest`: `failedWriteOfTheTermKeepsItsFileAndRestartsTheSession`, `emptyMetadataFilesOnEveryVoterLoseNothing`, `intactLogsThatWereSetAsideAreUsedAgain`. `FailoverTest.voterWhoseRoleThreadHasEndedStartsAnotherSession`.
