# LH1: An MLLP connection that had waited was closed unread

**Who found it:** a model tester, by reading.

**How it showed:** With 64 busy connections and two waiting, the first waiting sender's unacknowledged messages were lost.

**Cause:** Its idle time included the wait for capacity, so the next connection displaced it at once.

**Fix:** The idle time starts when the connection is admitted.

**Test:** `MllpDeliveryTest.aConnectionThatHasWaitedIsNotClosedUnread`.
