# A heartbeat passed the messages of another connection

**Who found it:** a model tester.

**How it showed:** A sender without acknowledgements wrote 301 results, and its `ZWM` on a new connection. For 12 s a member with an eGFR of 24 had no alert and no flag.

**Cause:** A watermark waited for the spool, but not for the bytes in other sockets.

**Fix:** It also waits until each other connection has queued what it has received, unless that connection is committing a message that it will acknowledge. While such a sender is faster than the spool, the watermark does not advance. A listener cannot see the sockets of another listener.

**Test:** `MllpDeliveryTest.aWatermarkFollowsTheBacklogOfAnotherConnection`.

**Since 0.4.0:** fixed, and the tests replaced, as [listener-sessions](../listener-sessions.md) describes.
