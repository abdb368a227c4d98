# S3: An entry whose sync failed was acknowledged

**Who found it.** A model tester.

**How it showed.** After a transient write error and a remount, the entry was on no disk.

**Cause.** Linux keeps such pages readable and marks them clean, so the next session's sync wrote nothing.

**Fix.** Each session first copies the open segment to a new file, which is usually at most 8 MiB. Ratis syncs a segment, with its error reported, before it closes it.

**Test.** `DamagedFileTest.openSegmentIsWrittenAgainBeforeASessionUsesIt`.
