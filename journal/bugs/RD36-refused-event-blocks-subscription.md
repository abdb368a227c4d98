# RD36: A refused event blocked its subscription, unnamed

**Who found it.** Recorded as a limit of 0.4.0; a model tester reproduced it.

**How it showed.** A receiver answered 422 to one event. No later event arrived, and nothing said which event it was.

**Cause.** The refusal was only logged, without the id, and `since` could not pass one event of an entry.

**Fix.** The subscription stores and shows the refused event and its status, and a `PUT` with `skipEventId` passes only that event. Skipping stays an administrator's decision, because the feed promises order and no gap, and a receiver's faulty release can refuse every event.

**Test.** `OutboundApiTest#aRefusedEventIsNamedAndCanBeSkipped`.
