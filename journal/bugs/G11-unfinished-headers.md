# G11: Connections without a token stopped a node

**Who found it.** A model tester, on 0.2.0.

**How it showed.** About 2,500 unfinished heads of 4,000 empty headers exhausted the heap.

**Cause.** Neither the number of fields nor the number of unfinished heads had a limit.

**Fix.** A head or trailer has at most 100 fields. A node holds at most 1,024 unfinished or pipelined heads and closes the
connection of the oldest; a connection queues at most 256 pipelined messages.

**Test.** `HttpsServerTest#boundsTheNumberOfHeaderAndTrailerFields`, `ConnectionLimiterTest`.
