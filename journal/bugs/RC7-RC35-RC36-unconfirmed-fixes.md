# RC7, RC35, RC36: Three races whose fixes were never confirmed

**Who found it.** A model reviewer listed them. RC7 came from reading Ratis, and the others had each been seen once.

**Cause and fix.** Release 0.4.0 has every fix. Each race is now forced by a test, which failed with its fix removed. No product code changed.

| Id | Race | Test | Without the fix |
|---|---|---|---|
| RC7 | A resent batch overtakes a later configuration | `RaftInboxTest.staleRequestsLeaveTheVotersOfTheLog`, which existed | The follower has three voters instead of five |
| RC35 | A handover's request fails before Ratis has scheduled its timeout | `FailoverTest.handoverIsRepeatedAfterARequestThatFailsBeforeItsTimeoutIsScheduled` | Every handover fails for 60 s, as it had shown |
| RC36 | The first collection and the first sync take the registry's lock and a class's initialization lock in opposite orders | `SyncMetricsTest` | A deadlock |

RC36 also names a node that stopped polling after a power cut. Its cause was inferred, and `RaftInboxTest.voterGivesUnlistedCandidatesOneVotePerTermWithoutHoldingRatissLock` checks that the inferred lock is not held. Nothing proves that it was the cause.
