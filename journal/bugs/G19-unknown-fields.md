# G19: Concurrent syncs with many unknown fields stopped a node

**Who found it.** A model tester, on 0.2.0.

**How it showed.** 25 bodies of 490,000 fields each exhausted the heap.

**Cause.** Admission charged a body's bytes, not the objects that live until its reply.

**Fix.** A sync reserves 16 times its body before it is parsed (C11), so large ones run in turn. A limit on fields would have
broken the promise that all are saved.

**Test.** `HttpsServerTest#asynchronousHandlerReservesItsParsedBody`, `LopsidedInputTest#pairsOfLimitsThenRestart`.
