# A single attempt dropped its idempotency key

**Who found it:** a model, while it restored the exact check of `MatchingWorkload`.

**How it showed:** `Transport.sendOnce` sent a request without the key of `Request.withIdempotencyKey`. A program that resends by itself could therefore have a write applied twice.
The fault workload had been loosened to accept `alreadyLinked` after an unknown attempt.

**Fix:** The attempt carries the key. The workload sends one, and accepts only `linked` again.

**Test:** `TransportTest.aSingleAttemptCarriesTheRequestsOwnIdempotencyKey`.
