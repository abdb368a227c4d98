# A refused message blocked its connection

**Who found it:** a model tester.

**How it showed:** A future `ZWM` was retried for ever, and 64 idle connections excluded all senders.

**Cause:** Every failure counted as transient, and no connection was ever closed.

**Fix:** A refusal is quarantined. A new connection replaces an idle one, unless that one's sender would not resend.

**Test:** `ListenerTest.aRefusedWatermarkIsQuarantinedAndItsFactsAreSaved`, `MllpDeliveryTest.idleConnectionsDoNotExcludeANewSender`.
