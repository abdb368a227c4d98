# A message that asks only for error replies was tried once

**Who found it:** a model tester.

**How it showed:** It was missing after an outage, and a heartbeat import passed it.

**Cause:** It left the queue with the error reply, which its sender no longer read.

**Fix:** It stays queued until it is saved.

**Test:** `MllpDeliveryTest.aMessageThatAsksOnlyForErrorsIsRetried`.
