# RC52, FS3: The Java client stayed with a gateway that never completed a request

**Who found it:** a model reviewer (RC52), and a model tester's lead (FS3).

**How it showed:** A reply of ten bytes a second was neither hedged nor timed out. A gateway that always answered 202 or 500 kept the tablets that prefer it (FS3).

**Cause:** Any byte counted as progress, and both statuses counted as a gateway's success.

**Fix:** A reply progresses in steps of 2 KiB. After 202 or 500, requests avoid the gateway for `suspectDuration`. An idempotent request that gets 500 is repeated once, at another gateway.

**Cost:** With the default `hedgeDelay`, a reply that is not streamed is hedged on a link below 18 kbit/s. Below 100 bytes a second, any reply times out.

RC52 also names one stall of 341 ms, which has not recurred or been explained.

**Test:** `TricklingReplyTest`, `TransportTest.requestsLeaveAPreferredGatewayThatNeverCompletesThem` and `aSecondInternalErrorIsFinal`.
