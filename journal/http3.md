# HTTP/3

## Problem

A cold sync over TCP takes three round trips: TCP, TLS and the request. That is 4.2 s on `edge`. QUIC joins the first two, and should survive a change of address.

## Design

Each request stream is a `Connection` with one exchange, so routing, authentication, admission and limits exist once.

| Question | Chosen | Not built |
|---|---|---|
| UDP is blocked | A TCP handshake runs beside QUIC's, and continues with TLS if QUIC is silent. It costs three small packets, measures the round trip, and reports a stopped node. | A fixed head start: without a measured round trip, `edge` would always send both handshakes. |
| Forged senders, and a node that delays handshakes | Ignore new QUIC connections, so that clients use TCP, which has a queue and SYN cookies. | Retry tokens and a second queue |
| Long polls | TCP | QUIC needs a packet every 30 s to keep a NAT's mapping, and the codec cannot send a PING. |

## What failed

| Finding | Remedy |
|---|---|
| The last 82 bytes of a 3 MiB reply were the body's first 82, with the right length. The codec ignores a buffer's reader index. | Write slices. The test compares random bytes. |
| The codec only logs a stream's reset, and ends a body before it checks `Content-Length`. | Both sides catch failures ahead of it, and check the length. |
| A download stalled after a change of address, also in 6 of 6 runs with BBR instead of CUBIC, and in 6 of 6 with Netty 4.2.21. The library resent two packets per doubling timeout, and an upload never got its lost window update ([quiche issue 2452](https://github.com/cloudflare/quiche/issues/2452)). | Reset the streams that had data on the old path. So the transfers that would gain most from migration gain nothing. |
| Closing the connection instead did not reach the client. I assume that the full congestion window held the packet back. | A stream's reset is retransmitted. |
| The first comparison saved no round trip. I suspected the limit on an unproven address, and sent a third packet, in vain. The server's qlog showed its flight complete: the client's codec reported the handshake only at the next packet. | The client passes its last packet to the codec again. On `rural`, the median fell from 1,737 to 1,333 ms. |

## Measurements

The real server and Java client with a stub route, over `field`'s links: three gateways, a request of 2.9 KB, 300 new connections per cell, no session resumption, the same hybrid key exchange.
One run each, on a saturated machine, so the tails of `lte` and `weak` show its CPU. Each cell has TCP, then HTTP/3.

| Class | Reply | Median, ms | p99, ms | Packet bytes |
|---|---|---|---|---|
| `lte` | 6.8 KB | 181, 152 | 267, 688 | 15,523, 20,050 |
| `weak` | | 563, 460 | 1,169, 1,278 | 15,631, 21,129 |
| `rural` | | 1,610, 1,333 | 4,020, 6,380 | 16,046, 22,971 |
| `edge` | | 6,166, 5,184 | 17,643, 20,653 | 16,974, 28,425 |
| `lte` | 12.5 KB | 180, 160 | 200, 883 | 21,586, 26,272 |
| `weak` | | 587, 492 | 1,605, 1,657 | 21,711, 27,271 |
| `rural` | | 1,726, 1,486 | 3,917, 5,365 | 22,186, 28,738 |
| `edge` | | 6,847, 6,617 | 16,854, 26,604 | 23,128, 35,175 |

QUIC pads its handshake packets to 1,200 bytes, and on `edge` both sides repeat them, because the first timeout of 1 s is below the round trip. The codec has no setting for it.

| The gateway's CPU time for one exchange on a new connection, µs; four alternating runs of 2,000 | | | | |
|---|---|---|---|---|
| TCP | 589 | 588 | 660 | 628 |
| HTTP/3 | 1,257 | 1,358 | 1,288 | 1,279 |

In `storm` without its backfill, on 32 quiet CPUs, two alternating runs each: the event loops took 2,438 (cold) and 1,843 µs per sync over TCP, and 3,014 and 2,809 over HTTP/3. The medians were 9.3 and 5.7 ms
against 19.9 and 18.3. Part of that is the generator, which builds a TLS context for each QUIC connection so that none resumes: about 7 ms in all, against 0.6.

Chromium, with `benchmarks/time-browser 11` on a saturated machine: 200 actions and a reply of 4 KB. The median and range of the request, in ms:

| Class | TCP | HTTP/3 |
|---|---|---|
| `lte` | 224 (189 to 8,531) | 203 (150 to 1,443) |
| `weak` | 574 (558 to 2,569) | 449 (411 to 1,102) |
| `rural` | 1,551 (1,528 to 3,167) | 1,207 (1,141 to 1,758) |
| `edge` | 5,907 (5,612 to 9,346) | 4,413 (4,312 to 10,061) |

With a new address every 30 s, 19 on-call downloads had a median of 62 s and a worst of 77 s over TCP, and 61 s and 135 s over HTTP/3.

## Decision

Off by default. It lowers the median by 3 to 25%. But the goal is the p99, which is higher on the two slow classes. It also doubles the gateway's CPU time for a connection, sends a fifth to two thirds more bytes,
does not carry a download across a change of address, and hides a killed node until a timeout.
