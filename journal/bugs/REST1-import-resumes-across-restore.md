# REST1, REST4: An import resumed past records that a restore had lost

**Who found it.** A model tester.

**How it showed.** After a restore, the repeated import skipped 32 of 2,500 merges, or 5 of a member's 200 results.

**Cause.** A checkpoint was valid if the cluster still had its highest system time. Identity events did not raise that time, and an import that continued on the restored cluster raised it past the loss.

**Fix.** The checkpoint's name includes the cluster's fingerprint at the start of the import, which every restore changes. The system time is gone from it. An import that finds another fingerprint at its end fails, before it records its completion or sends a watermark.

**Cost.** After a restore an import starts from its first record, also if nothing of it was lost. The stored data does not show what 0.4.0 skipped; importing the files again adds it.

**Test.** `RestoredProgressTest#anImportDoesNotResumeFromACheckpointOfAnotherHistory`.
