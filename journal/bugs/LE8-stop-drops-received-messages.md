# SIGTERM dropped messages that the listener had received

**Who found it:** a model tester.

**How it showed:** Of 300 results without acknowledgements, 29 were saved after the restart, and no item was open.

**Cause:** The process ended while they waited in the socket.

**Fix:** A shutdown hook stops listening, and then waits up to five minutes until every connection has queued what it has received. A kill still loses those bytes ([K8](K8-unanswered-message-lost.md)).

**Test:** `MllpDeliveryTest.aBacklogSurvivesAStop`, and `ListenerSpoolTest.aBacklogSurvivesSigterm` for the process.

**Since 0.4.0:** fixed, and the tests replaced, as [listener-sessions](../listener-sessions.md) describes.
