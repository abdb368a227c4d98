# Package signing

## Problem

A full sync returns 20 signed packages of about 8 KB. The first roofline gave signing 1.1 of 3.5 ms of CPU
per sync, its largest item, and the reply must stay under 30 KB on the wire.

## Signature provider

Thread CPU time for one Ed25519 signature over 8,269 bytes: the range of four alternating rounds on a
shared, heavily loaded AMD EPYC machine with JDK 25.

| Provider | µs per signature |
|---|---|
| JDK | 811 to 1,159 |
| BouncyCastle 1.87 | 88 to 137 |
| Corretto 2.5.0, a new `Signature` each time | 64 to 80 |
| Corretto 2.5.0, pooled `Signature` (chosen) | 37 to 62 |
| The same over 32 bytes | 8 to 14 |

The JDK's provider alone would cost about 20 ms per sync. The pool is a shared queue, because a thread-local
is useless on virtual threads that serve one request each. The last row shows that about three quarters of the
remaining cost is hashing: Ed25519 passes over its message twice. Signing a digest, or one signature over
a whole sync, would save that, but a package would no longer be a standard JWS that verifies by itself.

JCA cannot compute the public key of a given seed, so BouncyCastle does that once per key.

## Faster hashing

On a later EPYC (family 26), a signature over 8,300 bytes took 27.9 µs, and one over 32 bytes 6.3 (2nd percentiles, taking turns).
One SHA-512 pass took 11.0 µs in Corretto and 9.4 with the JDK's intrinsic, so a signer built on the JDK's would save a ninth.
Corretto's AVX code, which it selects only on Intel, took 19.3. Hashing several packages in the lanes of one vector, or
deriving the nonce with a faster hash, could save more. Both need an Ed25519 of our own, and were not built.

## Keys

Each key derives from the cluster secret and a logged generation. Storing keys in the log would put them
in every backup, and a key per node would make tablets depend on the membership. The next generation is
always published, so a tablet already holds a key before it is first used. The price is that a leaked cluster
secret exposes all generations.

## The rest of the reply

The payload is not base64-encoded (RFC 7797), so the compressor sees what packages have in common.
One real download of 20 packages was 182,655 bytes plain, 22,503 with gzip level 1 and 12,374 with zstd level 1.
With 200 verdicts, zstd replies averaged 13,151 bytes over 9,000 syncs.

The JSON of a recommendation version is cached, since it is immutable, and the watermarks and stale flags
are rendered once per sync. Their gains were not measured separately. A CPU profile of one node over
1,331 full syncs (async-profiler, load average 139, JIT compilation still running, so figures are high):

| Step | µs per sync |
|---|---|
| Signing | 1,229 |
| Native TLS, a new connection per sync | 963, of which 96 compress the certificate with zlib |
| Rendering payloads | 497, and 49 for cache misses |
| zstd | 447 |
| Escaping payloads as JSON strings | 358 |
| Parsing 200 actions | 348 |
| Rendering verdicts | 107 |

Not tried: caching fragments in escaped form too. [The sync path](sync-path.md) has the later changes. TLS 1.3 session
tickets resume on any event loop of the node that issued them (8 of 8 with `openssl s_client`), but not on
another node: ticket keys derived from the cluster secret would let that secret impersonate a node to resuming clients.
