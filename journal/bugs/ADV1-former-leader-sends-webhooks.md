# ADV1: A former leader kept sending webhooks

**Who found it.** A model tester of 0.4.0.

**How it showed.** After a leader lost its quorum during a slow POST, every later event arrived twice, and out of order.

**Cause.** The failed write of the cursor replaced the exception of the sender's interrupt, and the loop took that for a failed delivery.

**Fix.** A sender has a stop flag, and checks the leadership before each page that has events.

**Test.** `WebhookSenderTest`.
