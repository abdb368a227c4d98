# OA3: A registration after a restore repeated a revoked token

**Who found it.** A model tester, on 0.2.0.

**How it showed.** With `--keep-tokens`, an id that was registered and revoked after the backup got the same token again.

**Cause.** Generations counted on from the backup.

**Fix.** After a restore, a new generation is at least the restore's time in seconds since 2020.

**Test.** `RestoredTokenTest`.
