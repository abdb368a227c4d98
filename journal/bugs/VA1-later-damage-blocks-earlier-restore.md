# VA1: A damaged segment with an access change blocked every earlier restore

**Who found it.** A model tester, from the code, and then on a cluster.

**How it showed.** One bit was flipped in a segment that had a device's registration. The restore failed and named an earlier time for `--until`, and the restore to that time failed too, even without `--keep-tokens`.

**Cause.** `RestorePlan.read` followed the chain of later access changes for every restore. Only `--keep-tokens` uses them.

**Fix.** A restore warns that it lacks the later access changes, and so does `verify`. Its [hold](RC21-backup-revives-tokens.md) covers them.

**Not done.** A later checkpoint has the lost changes, as it has those of a gap, so such a restore could also keep the tokens.

**Test.** `DamagedArchiveTest#aDamagedLaterSegmentWithAnAccessChangeIsOnlyAWarning`.
