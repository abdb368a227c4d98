# G14: A download at 50 kbit/s was aborted

**Who found it.** A model tester, on 0.2.0.

**How it showed.** A reply of 7 MB ended after 4 MB.

**Cause.** The kernel took megabytes at once, and then no write for over two minutes.

**Fix.** Sockets set `TCP_NOTSENT_LOWAT` to 32 KiB, which needs epoll. A large reply takes more writes.

**Test.** `HttpsServerTest#kernelTakesLittleOfAnUnreadReply`.
