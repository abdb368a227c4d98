# XO2, XO4: The confirmation of a restore could block a subscription or skip its backlog

**Who found it.** A model tester, on the fix of RC12.

**How it showed.** A receiver that refused the unknown type `ledger.restored` got no further event, and the refusal was neither listed nor skippable (XO2). Confirming with `since`, as the manual says for a second restore, skipped the events that the receiver had not yet taken (XO4).

**Cause.** The announcement was sent outside the code that records refusals, and each `PUT` gave it a new id. `since` was both the time of the loss and the new cursor.

**Fix.** A refused announcement is listed, and `skipEventId` ends it. The `PUT` that confirms a restore never moves the cursor forward.

**Test.** `RestoredProgressTest#aRefusedAnnouncementIsSkippedAndTheBacklogFollows`.
