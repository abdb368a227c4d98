# A connector's watermark passed the facts that a restore had lost

**Who found it:** a model tester.

**How it showed:** After the next heartbeat or daily import, a member without the lost result read as clear.

**Cause:** Neither connector knew of the restore, and neither can resend by itself.

**Fix:** A source shows `restoredAt`, and the connectors then send their watermark with a quarantine item that holds it. It costs one `quarantine resolve` per source and restore, also if nothing was lost. A record in the state directory was rejected, since a restore creates a new one. HTTP feeds must resend by themselves, and a source that the backup lacks gets no item.

**Test:** `RestoredClientTest.aWatermarkIsHeldUntilTheLostFactsAreResent`.

Expected to fail: `RestoredClientTest#anHttpFeedsWatermarkDoesNotPassTheLostFacts`.
