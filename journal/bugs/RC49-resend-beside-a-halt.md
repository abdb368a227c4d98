# RC49: A resend beside a halted partition saved no new action (partly open)

**Who found it.** A model reviewer.

**How it showed.** An action on a halted partition's member gets no verdict, so its tablet resends it with every later one. Those were not saved for the whole halt, and the 202 had a lower `acknowledgedThrough`.

**Cause.** A resend was compared with the saved actions, which only the halted partition has.

**Fix.** From engine version 5 the device's record of a sync has `actions_digest`. If a halt prevents the comparison, a resend of whole earlier syncs is compared with their digests, and its further actions are saved.
Other content saves and acknowledges nothing, as before. On three nodes, three growing resends were each acknowledged, and each action applied once.

**Cost.** 10 bytes for each sync with actions, and a serialization and hash of each action on the gateway. The CPU time was not measured.

**Still open.** A resend that has only a part of an earlier sync, or of one that 0.4.0 saved; a digest per action would cost up to 1.6 KB a sync.
Also a finding for a member that was merged or split since its package, and a retraction for one that ever was: which charts their entry flags depends on the halted partition's rows. No fix was tried for these.

**Test.** `RepeatedSyncTest.aResendBesideAHaltedPartitionSavesItsNewActions`, which failed without the fix, `aResendWithOtherContentBesideAHaltedPartitionSavesNothing`, and `HaltedSyncTest.syncSavesItsActionsAndGetsTheOtherPackagesUntilThePartitionReturns`.
Expected to fail: `aFindingForAMergedMemberIsSavedBesideAHaltedPartition`.
