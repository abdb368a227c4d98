# Uploads on a poor link

## Problem

With the Java client's defaults, 200 actions with notes never arrived at 50 kbit/s: 19 attempts, nothing saved. One gateway
took 12 s. After 900 ms the client hedged, three uncompressed copies shared the link, and a fixed timeout ended them all.
600 actions with 15 KB notes got 413 for ever.

The hard part is to tell a slow upload from a dead gateway. The socket takes the whole body at once, so both look like silence.

## Options

Only the last was built; the others fell to the reasons given.

| Option | Verdict |
|---|---|
| Watch the socket's writes | Buffers in the kernel and in proxies hide the first 100 KB or more. Useful only for the timeout. |
| Assume 40 kbit/s | A dead gateway would cost a 20 KB upload 4 s on a fast link. |
| Remember the last rate | A tablet's link changes between syncs, and its first sync has no history. |
| Interim responses from the gateway | Exact, but an HTTP proxy may buffer or drop them. |
| **Time the hedge's handshake** | A new TLS connection uploads at least 1,200 bytes over the same link, now. Its duration bounds the rate from below, so the hedge waits until the first upload must have ended. On a fast link that time has already passed. |

The bound is loose where latency dominates: at 80 ms it delays the hedge of a 20 KB upload to about 3 s, and that of a usual
3 KB sync not at all.

Download progress is read below TLS, because one 16 KB record takes 2.6 s at 50 kbit/s. Batches start at 96 KiB of JSON, double
after an exchange of under 2 s, and shrink to a quarter after a timeout, three lost connections or 413. The browser has one
origin and never hedges; it uses `XMLHttpRequest`, since `fetch` reports no upload progress.

## Result

Whole tests on a real cluster, set-up included, with random notes:

| Queue | Java | Browser |
|---|---|---|
| 200 actions with 100-character notes at 50 kbit/s | 4.7 s | 6.1 s |
| 600 actions with 15 KB notes on a fast link | 3.5 s | 7.1 s |

## Wrong guesses

- Shrinking after any lost connection split a queue into single actions when only the download was being cut. A reply that has
  begun now counts as a finished upload.
- Keeping a lowered limit for the next sync split uploads on a link that had recovered. Each sync starts again.
