# Flat events

## Problem

A sync's event was a message of 600 to 800 bytes. It repeated the device and the time in each decision, and the package, member and rule ids in each
citation. Those bytes were compressed for the log, decompressed on three nodes, copied five times on the way to a file, and compressed again by every
flush and merge. The gateway parsed them into messages, and built other messages from those.

## Options

| Option | Estimated bytes | Decision |
|---|---|---|
| Messages that omit repeated fields | 500 | Too small a gain |
| Only the actions, with the state in an earlier event | 130 | Every read of a state, and every head after a restart, would need a second read |
| RocksDB's blob files | Unchanged | Saves merges, but needs 2.6 times the disk |
| **A self-contained flat form, with times and devices relative to the event** | 300 | Built |

Rule ids of the bundled rules are numbers in a fixed table, as in HPACK; others are text. A table in the catalog would cover all rules, but every
reader would need the catalog. The slice's own form selects the event's, so entries of 0.1.0 are converted, decided by the same code, and converted back.
Ids that a device sends in any other form than the ledger's are kept as text, because a resend must compare equal.

## Measurements

One profile each, at 1,300 to 1,600 syncs/s beside the feed. The machine's speed drifted by a quarter between them, so the figures are multiples of
the TLS handshake in the same profile, which costs about 0.5 ms and became 5% cheaper before the last row.

| | Apply loop | Parse and plan | Assemble | Render and sign |
|---|---|---|---|---|
| Before (`850be8c`) | 1.47 | 0.72 | 0.81 | 0.54 |
| Flat events, uncompressed entries, prefetched cache entries, direct rendering | 1.22 | 0.56 | 0.55 | 0.49 |
| The same with word-wise varints, on a slower machine | 1.39 | 0.63 | 0.50 | 0.53 |
| Rounds of 40 ms applied by partition; views only of notable results | 1.23 | 0.66 | 0.50 | 0.47 |

The changes of a row were not measured apart, and those of the last two rows are within the noise.

## Wrong guesses

- That halving the bytes would halve apply. It gained about a sixth. Of 14,772 samples of the apply loop, 44% were at 100 instructions, mostly loads
  along one partition's chain of objects, and the rest was spread over 2,100 cache lines of code.
- That longer rounds would warm the caches. From 10 to 40 ms, apply fell only from 620 to 530 µs.
- That the third-level cache would help. On this machine under load, a dependent load takes 12 ns within 1 MB, 126 ns within 4 MB and 281 ns within
  1 GB. Independent loads take 10 ns, which is why lookups are prefetched together.

A varint written as one word overwrote the value behind a patched length; the simulation found it at once.
