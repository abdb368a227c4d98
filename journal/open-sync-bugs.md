# Open bugs of the sync

A model reviewer listed these. Each has a test that is expected to fail.

| Id | Test | Why it is open | Next step |
|---|---|---|---|
| RD32, RC46 | `RepeatedCorrectionTest` | Each cause must update the review of every earlier action, and give it a notice. Skipping the actions that an earlier correction undermined would weaken that promise. | Store one cause per record and correction, and derive each review's updates on reading. |
| IB8, RC17 | `RepeatedSyncTest.anAbandonedSyncWithoutACursorConfirmsNoRecall` | Without `noticesAfter`, an abandoned request that holds nothing has the same bytes as the one that confirms the last recall. | Confirm only by a stated cursor, and show such a client's last package as unconfirmed. |
| RD40, RC47 | `RepeatedSyncTest.aPartitionThatIsNotYetHaltedDelaysNoOtherNews` | One scan reads all partitions, and waits for the slowest. A paused node cannot answer at all. | Scan each partition by itself; let a tablet poll two nodes. |
| RC49 | `RepeatedSyncTest.aResendBesideAHaltedPartitionSavesItsNewActions` | Only the member's partition has the content with which a resent action is compared. | Keep a digest of each action in the device's record. |
| RC52 | `TricklingReplyTest` | Any byte counts as progress. The stall of 341 ms was seen once, and has no test. | Count progress only above a minimum rate. |
