# RC12, RD16, RC21: A restore resumed every subscription, unannounced

**Who found it.** Recorded as a limit of 0.4.0; a model tester reproduced it.

**How it showed.** A subscription that had ended after the backup received a member's alert. A receiver kept a Task that the restore had lost, and a rehearsal posted to the real receivers.

**Cause.** The restored row of a subscription was taken as current.

**Fix.** A subscription stores the time of its last `PUT`, and a later restore pauses it. The confirming `PUT` stores the earliest lost time, which the next delivery announces as `ledger.restored`. Restores before engine version 5 pause nothing, so an upgrade stops no delivery.

**Cost.** One `PUT` per subscription after a restore, and a type of delivery that receivers have not seen. A cluster cannot know of another restore of the same archive, so the operator passes that time as `since`. [The tokens of RC21](RC21-backup-revives-tokens.md) have their own fix.

**Test.** `RestoredProgressTest#aSubscriptionWaitsForItsConfirmationAndThenAnnouncesTheRestore`.
