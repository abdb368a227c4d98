# The gateway's connection path

## Problem

Every sync is a new TLS connection. With Vert.x and a virtual thread per request, the connection, HTTP, the token check and the thread
wake-ups cost 1.2 ms of CPU, against a budget of 1.0 ms in a whole sync of 2.2.

## Method

The product's server classes with one stub route: a 4 KB request with a device token, and a fixed 12 KB reply that another thread releases
within 3 ms, as the log would. 1,200 connections/s with Poisson arrivals and the hybrid key exchange, four event loops, not pinned. Each variant is
its own process, and they take turns of one second. CPU is the process's, less the compiler and that thread. The machine was a shared 32-core
EPYC VM at a load average of 26 to 35. Medians and ranges of seven rounds.

| Step, each on top of the last | µs | Own gain |
|---|---|---|
| Vert.x, a virtual thread per request | 1,225 (1,087 to 1,270) | |
| Plain Netty, with the project's own router | 1,135 (1,025 to 1,280) | 90 |
| The handler runs on the event loop | 1,003 (941 to 1,102) | 132 |
| Each loop accepts its own connections (`SO_REUSEPORT`) | 926 (841 to 1,066) | 77 |
| **`TCP_DEFER_ACCEPT`** | **910** (845 to 986) | 16, within the noise |

Two later runs of the last row gave 955 and, at a load average of 12, 831.

| Also tried | µs | Decision |
|---|---|---|
| Netty's default leak sampling, which Vert.x had switched off | 963 against 910 | Off |
| The pooled instead of the adaptive allocator | 907 against 910 | Default kept |
| Two loops; three | 765 against 910; 823 against 831 | One per core. Two sleep less often, but could not render the JSON form at capacity. |
| Not answering the client's `close_notify` | 872 against 831 | Dropped. The profile had suggested a gain of 2%. |
| The certificate in the native context, since Netty selects it anew in each handshake (5% of the profile) | Does not run | tcnative refuses that call on BoringSSL. Passing native key handles by hand would gain about 35 µs. |

## What is left

| Share of a loop's profile | |
|---|---|
| 37% | The handshake inside BoringSSL: ML-KEM-768, X25519 and one ECDSA signature |
| 28% | System calls, of which a third is the loopback peer's receive path and a quarter `epoll_wait` |
| 7% | Other native TLS: creating and freeing the session, key material, records |
| 28% | Java, with no method above 1%. HTTP decoding, routing, the token and admission together are 7%. |

On this CPU OpenSSL needs 22 µs for the signature and 37 for an X25519 exchange in a hot loop, and the earlier prototype measured 220 for
ML-KEM. A vectorized ML-KEM in the TLS library is therefore the next gain; the project's own code has under 0.1 ms left to give.

## A second pass: the goal of 0.7 ms is missed

In a real node the connection took 1.2 ms, with the reply's compression. The method is as above, with 100 recorded replies of 52 KB that
the stub compresses, 1,400 connections/s, turns of 500 connections, and the event loops' CPU only. The load average was 24 to 62 and rounds varied
by half, so a gain is the median difference between adjacent turns of 21 to 51 rounds. Differences under 20 µs are noise.

| Step | Own gain, µs | Decision |
|---|---|---|
| Start: 916 (694 to 1,128) | | |
| **The certificate as a BoringSSL credential**, and an empty certificate callback | 23; the profile had 38 | Kept. It needs one protected field of Netty's; the public `context()` is another pointer, and crashed the JVM. |
| **A cloned HMAC for tokens; routing without a map per candidate** | 39; the profile had 20 | Kept: 836 (591 to 1,008) |
| A zstd context per event loop | 5 | Dropped |
| `glibc.malloc.tcache_count=128` | 0 | Dropped |
| io_uring | −20 | Dropped |
| The client sends its last ACK with the ClientHello, and `close_notify` with FIN | 8 | Kept, for the packets |
| **A client that will not reuse its connection sends `Connection: close`**, which saves a wake-up | 44 Kept. **A change of method that favours the ledger**, for every simulated client: 954 (605 to 1,207) without the header, 867 (574 to 1,078) with it. |
| With that, the reply, `close_notify` and FIN corked together | −13 | Dropped |
| Resumed sessions, still with the hybrid key exchange | 60 (80 against io_uring) | A change of method, so off: `syncs.resumesTls` |

| Also tried | Result |
|---|---|
| tcnative 2.0.86 | Not timed: it has the BoringSSL revision of 2.0.85 |
| Conscrypt 2.9.0 | A handshake in memory takes 206 µs against 190 (5th percentiles); without ML-KEM, 155 against 112 |
| One session ticket instead of two | `setNumTickets` has no effect. Both cost 17 µs, and already travel with the reply. |
| `malloc` in real nodes, one setting per node, two runs | Relative to the rest of TLS: 9 and 14% by default (on the leader), 8 and 10% with the larger tcache, 7 and 8% with 128 arenas. At most 30 µs, for memory that four arenas had saved. |
| zstd tables of 2^11, 2^12 and 2^14 entries, in a hot loop | 86, 83 and 83 µs against 85 |
| zstd with matches of at least 7 bytes | 81 µs, for 0.6% more bytes; JSON replies shrink by 1.6%. Kept. |

Without that header a connection makes 17 system calls besides its waits, and wakes its loop up to four times: for the ClientHello, the request, the
commit and the close. With it, `TIME_WAIT` is on the node. That did not slow 90,000 loopback connections over 28,000 ports; a real network was not tried.
Omitting our `close_notify` had gained nothing, probably because it and the peer's reset only take the place of a FIN and its ACK.

Of 1,010 µs before these steps, ML-KEM took 113, X25519 83, the signature 39, the rest of native TLS about 130, system calls 190, zstd 150 and
Java most of the rest, with no hot spot. So the earlier figure of 220 for ML-KEM was too high. A larger gain needs
a TLS library with vectorized primitives, such as AWS-LC, of which we found no build for a Java server, or our own code in place of Netty's TLS and HTTP handlers.

## Details that mattered

- With `SO_REUSEPORT` a second node could share the port unnoticed, so the server first binds without it.
- An event loop parses at most 256 KiB of decompressed body and signs at most 64 packages. Larger syncs move to a virtual thread.
- Parsing now precedes the credential check, and at first a revoked token with a malformed body got 400. A failure to parse is now
  answered only after that check.
