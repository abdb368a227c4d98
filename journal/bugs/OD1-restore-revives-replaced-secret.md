# OD1: A restore put a replaced secret in force again

**Who found it.** A model tester.

**How it showed.** The `clusterSecret` was changed in each `node.json` but not in `definition.json`. After a restore of a later backup with `--keep-tokens`,
a token that had ended before the backup got 200, and the current ones got 401.

**Cause.** The restore dropped the backup's fingerprints of secrets, and compared nothing.

**Fix.** It refuses a secret that the backup lists as replaced, and keeps that list. Releases up to 0.2.0 recorded no secret, so one that was replaced under them is not recognized.

**Test.** `RestoreTest#secretThatWasReplacedBeforeTheBackupIsRefused`.
