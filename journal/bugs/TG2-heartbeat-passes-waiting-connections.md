# A heartbeat passed the messages of waiting connections

**Who found it:** a model tester.

**How it showed:** With 70 connections without acknowledgements, members had no alert and no flag until one closed.

**Cause:** A watermark waited only for the 64 connections that were served.

**Fix:** A watermark first has the waiting connections admitted, up to 512 in all; it can still pass further ones. Only waiting for them was rejected, because the served connections may never close.

**Test:** `MllpDeliveryTest.aHeartbeatFollowsTheMessagesOfWaitingConnections`.
