# Recorded reports that needed no fix

Each was judged by one model and, unless stated, confirmed by another that had not written the code.

| Id | Report | Why it is no bug |
|---|---|---|
| K65 | `pendingRecompute` has no bound. | The brief promises that new facts are reflected within 5 minutes or flagged, and this is the flag. |
| RD6 | A text result in the second of its order's cancellation is lost. | It is flagged; `record-histories.txt` has the case. |
| O5 | An order that 0.1.0 stored as stopped, resent undated as active, raises its alert as a disputed reading. | That release stored a stop like a hold, so the input does not decide. The script's control now fails too, because a return after `entered-in-error` is disputed (FEED8); it needs adapting. |
| L14 | A vouch, compaction or backup can start just after its user's revocation. | The log confirms the token after the whole request has arrived, so only a request that is concurrent with the revocation runs. Twelve requests whose last byte reached a paused node after the revocation got 401 or 503. |
| K28 | A deletion under one of two linked ids leaves the other's copy. | It opens a dispute, as `Hl7ImportTest` shows. **Not confirmed by a second model.** |
| VT7 | A re-elected leader shows its earlier `cireda_undelivered_critical_age_seconds`. | `OutboundTasks.reconcileSenders` clears the value each second while the node does not lead, and the gauge is NaN until the next measurement. Confirmed from the code, not on a cluster. |
| RD36, as far as it remains | An event that a receiver always refuses blocks its subscription until an admin skips it. | Webhooks promise every event, in order, and retries without end. An automatic skip would lose events whenever a receiver's faulty release refuses all of them. The subscription names the event, an alert covers its lag, no other subscription waits, and `skipEventId` passes it. |

## A test that failed once

`NewsPollTest.onePollThatFailsDelaysNewsByLessThanHalfOfTheLongestBackOff` failed at a load average of 350 and a lowered priority. It allows 20 polls 15 s of wall time, and was not changed.
It should count attempts instead.
