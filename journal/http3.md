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
| A download stalled after a change of address, with CUBIC and with BBR, in Netty 4.2.20 and 4.2.21: 6 of 6 runs each for the last two. The library resent two packets per doubling timeout, and an upload never got its lost window update ([quiche issue 2452](https://github.com/cloudflare/quiche/issues/2452)). | Reset the streams that had data on the old path. So the transfers that would gain most from migration gain nothing. |
| Closing the connection instead did not reach the client. I assume that the full congestion window held the packet back. | A stream's reset is retransmitted. |
