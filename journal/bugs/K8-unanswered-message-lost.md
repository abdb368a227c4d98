# An unanswered message was lost when the listener stopped

**Who found it:** a model tester.

**How it showed:** A result that arrived during an outage was gone.

**Cause:** It was only in memory.

**Fix:** Such frames are spooled to disk, at two syncs each, and committed one at a time. Bytes that are still in the socket at a kill remain lost.

**Test:** `MllpDeliveryTest.unansweredMessagesSurviveARestart`.

**Since 0.4.0:** fixed, and the tests replaced, as [listener-sessions](../listener-sessions.md) describes.
