# SIGTERM dropped the messages of waiting connections

**Who found it:** a model tester.

**How it showed:** A sender without acknowledgements opened one connection per message. Of 120, 64 were saved after the restart.

**Cause:** At 64 connections the listener slept for 2 s, and the fix of [LE8](LE8-stop-drops-received-messages.md) closed the server socket with connections in its backlog.

**Fix:** It polls for capacity every 10 ms, and a stop first accepts the waiting connections.

**Test:** `MllpDeliveryTest.theMessagesOfWaitingConnectionsSurviveAStop`.
