# RD1: A connection that was made as the listener stopped lost its message

**Who found it:** a model reviewer.

**How it showed:** By reading: a sender without acknowledgements that connects, writes and closes between the last `accept` and the `close` lost its message without an item. The test reproduces it.

**Cause:** The kernel completes connections until the socket is closed, and then resets those in its queue.

**Fix:** A stop first attaches a socket filter that drops SYN packets (`SynFilter`), waits 200 ms for handshakes that have begun, and then accepts the queue. A later sender's connection is refused. Waiting for a quiet period only narrowed the window, and is gone, with its item for busy senders.

**Test:** `MllpDeliveryTest.aSenderCannotWriteBetweenTheLastAcceptAndTheClose`.

**Cost:** 200 ms for each stop. The filter needs Linux; if it cannot be attached, the stop opens an item. A handshake that takes longer is a case of TM1.
