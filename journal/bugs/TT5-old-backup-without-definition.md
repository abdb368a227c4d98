# TT5: A backup of 0.2.0 cannot unseal decisions without its definition (no fix is possible)

**Who found it.** A model tester.

**How it showed.** After such a restore, decisions that a tablet resent for another clinician became placeholders, with an `undecryptable` review.

**Cause.** The upgraded cluster's keys [derive from its `clusterSecret`](../storage-secret-after-upgrade.md), of which 0.2.0 and 0.1.0 stored no fingerprint.

**Why it has no fix.** The restore has only the backup, which was written before the upgrade chose the keys. The upgrade could derive them only from the confidential data that every earlier backup has, and there is none: the ids are public, and an early backup may have no patient.

**Test.** Expected to fail: `StorageKeyRestoreTest#aBackupWithoutAFingerprintGivesTheSameKeyWithoutItsDefinition`.
