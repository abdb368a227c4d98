# A heartbeat passed results that had their own watermarks

**Who found it:** a model tester.

**How it showed:** The heartbeat came on an older connection. For 21 s a member with an eGFR of 24 had no alert and no flag.

**Cause:** In the fix of [LE1](LE1-heartbeat-passes-other-connection.md), the older of two waiting connections went first.

**Fix:** The lower watermark goes first, then the longer frame. A message that will be acknowledged always waits. It costs a second translation of each frame with a `ZWM`.

**Test:** `MllpDeliveryTest.aHeartbeatFollowsALaterConnectionsResultsWithLowerWatermarks`.
