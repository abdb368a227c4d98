# S2: An empty MD5 file hid every snapshot

**Who found it.** A model tester.

**How it showed.** A sole voter whose disk filled during a truncation never started again.

**Cause.** Ratis left the MD5 file empty, and reports any unreadable one as the absence of snapshots.

**Fix.** A snapshot carries its own checksum, and the MD5 file is written atomically and again at each start. A damaged snapshot gives way to the previous one if the segments reach it.

**Test.** `DamagedFileTest.emptyMetadataFilesOnEveryVoterLoseNothing`.
