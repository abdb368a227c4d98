# Messages on successive connections are saved out of order

**Who found it:** a model tester.

**How it showed:** A sender without acknowledgements opened one connection per message. An allergy that was deleted and added again in one second was gone without a flag, for up to 3 of 20 members.

**Cause:** The connections' threads race to the spool, and only arrival orders two changes with one time.

**Fix:** None was tried; the bug is open. A connection's first frame could wait for the first frames of earlier connections, but that wait must not deadlock with a watermark's ([LF3](LF3-heartbeat-passes-messages-with-zwm.md), [TG2](TG2-heartbeat-passes-waiting-connections.md)).

**Since 0.4.0:** fixed, and the tests replaced, as [listener-sessions](../listener-sessions.md) describes.
