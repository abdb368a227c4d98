# Open bugs of the sync

A model reviewer listed these. Each has a test that is expected to fail.

| Id | Test | Why it is open | Next step |
|---|---|---|---|
| IB8, RC17 | `RepeatedSyncTest.anAbandonedSyncWithoutACursorConfirmsNoRecall` | Without `noticesAfter`, an abandoned request that holds nothing has the same bytes as the one that confirms the last recall, and can arrive at the same time. Any rule is wrong for one of them. | Confirm only by a stated cursor, and show such a client's last package as unconfirmed. Programs that follow 0.4.0's manual would then stay uncorrected in every trace. |
| RD40, RC47 | `NewsPollTest.aPausedGatewayDelaysNoNews` | A paused node's silence equals that of a poll without news. | Send a heartbeat in the poll, or let a tablet poll two nodes. |
| RC49 | `RepeatedSyncTest.aResendBesideAHaltedPartitionSavesItsNewActions` | Only the member's partition has the content with which a resent action is compared. | Keep a digest of each action in the device's record. |
