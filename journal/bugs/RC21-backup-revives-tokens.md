# RC21, OPS2, XO8: A restore with the old tokens undid or misdated later access changes

**Who found it.** RC21 was recorded as a limit; model testers found OPS2 and XO8.

**How it showed.** After `restore --backup --keep-tokens` a revoked token synced. After `--archive --until T`, access limits were those of T, and a reassignment after T refused the earlier token's upload and recalled nothing.

**Cause.** Nothing beside a backup recorded later changes. Those from an archive were dated to T, so every lost package appeared to follow them.

**Fix.** Every restore starts a hold, in the entry that records it: tokens, or without `--keep-tokens` sign-ins, get 503 until an administrator confirms. The command prints the time after which changes must be repeated.

To keep that interval short, each node whose `backupDir` has a backup keeps every change of credentials, signing keys and access limits in `access-changes@…`, and the restore replays the later ones as it does an archive's.
Each change keeps its own time, inside the lost interval, unless that is ahead of the clock.

During a hold only a token that the catalog shows as revoked or replaced gets 401, which erases a tablet. An unknown or expired one gets 503, since the lost interval may have issued or extended it.

**Failed attempts.** The first fix held access only if the record looked incomplete: a file with another directory or inode, a gap, a damaged segment. These cases looked complete:

- the file of a node that was down (XO8), or that crashed before its next write;
- an archive that lost `head` with its newest segments, or its last seconds;
- the record of the original cluster, after a restored one had revoked a token ([YA2](YA2-second-restore-revives-tokens.md)).

No test of the record can work: a restore reads the same bytes whether or not a cluster that it cannot reach has revoked a token since.
Acknowledging a revocation only once it is beside every backup would make revocations fail with the backup's disk, and would not cover copies.
The inode, the write at a node's stop, and the refusal of `--keep-tokens` for a damaged file or later segment are deleted.

**Cost.** A procedure written for 0.4.0 needs one more request after `--keep-tokens`, or with single sign-on; no tablet or source is served until then. With later changes, the restore needs the space of one more copy.

**Test.** Seen to fail without the rule: `RestoreSetupTest#theFileOfANodeThatWasDownRevivesNoToken` and `#aDamagedAccessFileDoesNotPreventKeepingTheTokens`; `RestoredStateTest#onlyATokenThatIsKnownToHaveEndedIsUnauthenticatedDuringAHold`.
Also `RestoreSetupTest#keptTokensHaveTheAccessChangesAfterTheBackupAtTheirOwnTimes` and `#aCopiedBackupRevivesNoToken`; `ProviderSignInTest#aRestoreThatMayLackRevocationsWaitsForItsConfirmation`.
