# HA2: One wrong clock stopped all webhooks

**Who found it.** A model tester, during the work on 0.5.0.

**How it showed.** With the leader's clock 10 minutes wrong, a receiver refused every `webhook-timestamp`.

**Cause.** The gateway read its own wall clock for signatures, session tokens and the age of a sign-in.

**Fix.** It reads the time of the majority's clocks. The library that validates an ID token still uses the node's own.

**Test.** `TokensTest#aSessionEndsByTheClustersClock`, `#theGatewayNeverReadsItsOwnWallClock`.
