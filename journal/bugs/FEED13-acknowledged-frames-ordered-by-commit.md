# FEED13, FEED14: Acknowledged messages were ordered by their commits

**Who found it:** a model tester.

**How it showed:** A hold that got `AR` was saved after its release and counted as the later (FEED13). An addition and a deletion of one second on two open connections were not disputed (FEED14).

**Cause:** All acknowledged frames of a listener were one delivery, numbered when they were committed.

**Fix:** A frame gets its position on receipt, and keeps it in the spool. `AcknowledgedDeliveries` lets a connection continue only a delivery whose connection has closed.

**Test:** `MllpDeliveryTest`.

**Cost:** A connection's first message waits up to 100 ms if every earlier connection is still open.

**Stored by 0.4.0:** Nothing shows which positions were wrong.
