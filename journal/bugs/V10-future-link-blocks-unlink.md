# V10: A link dated in the future blocked its unlink

**Who found it.** A model tester, on 0.2.0.

**How it showed.** The unlink got 200 with `changed: false`.

**Cause.** The latest `occurredAt` won, unchecked.

**Fix.** An event over a day ahead is refused; a smaller lead is accepted, because senders have wrong time zones. While a pair's
latest event lies in the future, an earlier one gets 409 instead of being dropped.

**Test.** `IdentityEventTest#futureEventNeverSilencesALaterOne`.
