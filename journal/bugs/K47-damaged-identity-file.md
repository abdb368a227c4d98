# K47: A node exited on a damaged identity or history file

**Who found it.** A model tester.

**How it showed.** An empty file stopped each start.

**Cause.** Damage looked like another cluster's data.

**Fix.** The files have checksums. The identity is written again, and each history file from the other. A start that fails on a full disk is repeated.

**Test.** `DamagedFileTest.emptyMetadataFilesOnEveryVoterLoseNothing`. `FileFaultTest` has the history files, and `startThatFailsOnAFullDiskIsRepeated`.
