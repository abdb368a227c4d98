# VA2: A backup's restore revived the tokens of a replaced secret

**Who found it.** A model tester of RC21's fix.

**How it showed.** After a backup, a change of `clusterSecret` ended all tokens. `restore --backup --keep-tokens` with the earlier definition reported every access change as applied up to a later time, and the ended tokens worked again.

**Cause.** The `access-changes` file had only the catalog's changes. The fingerprints of replaced secrets are in the topology, which only an archive's restore checked.

**Fix.** The file has those fingerprints, and both kinds of restore refuse a replaced secret through one function. A backup without the file remains RC21.

**Test.** `RestoreSetupTest#theTokensOfASecretThatWasReplacedAfterTheBackupAreNotKept`.
