# O4: `backup.json` had no checksum

**Who found it.** A model tester.

**How it showed.** A flipped bit in a cursor applied an action twice.

**Cause.** Nothing verified the file.

**Fix.** It has a checksum. That of an earlier release cannot be verified.

**Test.** `BackupFaultTest.anyDamageIsRefusedBeforeAnythingIsCreated`.
