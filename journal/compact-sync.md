# The compact sync representation

## Problem

A full JSON sync parses 40 KB, renders 210 KB and signs 20 times: about 1.4 ms of a gateway's CPU, against a budget of 2.2 ms
for the whole sync. Rendered versions took about 2 KB each, so no cache held the standard population's 589,000.
The budgets were 40 µs to parse and 100 µs to render, hash, sign and compress.

## Method

150 replies of a real cluster (20 packages, 64 versions, 40 sources) were turned back into models and copied under other member
ids to 600. *Varied* adds real drug names, random codes, watermarks that differ by source, and notes. Figures are thread CPU in
µs, medians of five interleaved rounds, on a shared AMD EPYC VM at a load of 25 to 60. Rounds vary by a third and more, so compare
within a table. The models were not in the CPU's cache.

## How a version travels

| Design | Standard: warm; cold | Bytes | Varied: warm; cold | Bytes |
|---|---|---|---|---|
| JSON, zstd | 1,352; 2,317 | 14,162 | 1,482; 2,799 | 26,228 |
| A DEFLATE frame per version | 159 | 20,795 | 181 | 30,366 |
| The same in a zstd reply | 223; 2,025 | 13,989 | 262; 2,945 | 25,736 |
| **Plain versions in a zstd reply** | 248; 663 | 10,723 | 323; 680 | 20,150 |
| The same with 90% held | 245 | 4,586 | 237 | 5,737 |

The design called for precompressed versions, and commit 7ee8a03 has them, end to end. Browsers cannot decompress zstd with a
dictionary, so it uses DEFLATE with an append-only dictionary of rule texts and source ids that travels with the reply.

I expected that to win, and it lost. Versions of one reply share patients, facts and watermarks, which separate frames cannot
exploit: the reply was no smaller than JSON. A frame costs about 25 µs and saves under 1 µs per send, and a tablet that omits held
versions gets each one once. Its one real gain was memory.

So the cache interns the conclusion and the list of sources instead: 374 bytes per version for 647 (varied: 526 for 798), plus a
41-byte key. The standard population takes 244 MB, and a 2.5 GiB heap has 256 MiB per generation. The varied one does not fit
whole; a gateway's own devices do. Clients need no inflater and no dictionary.

## The result

| Step | Standard | Varied |
|---|---|---|
| Parse compact; JSON | 34; 170 | 62; 177 |
| Look up, render, hash and sign: compact | 163 (96 with the model and entries in the CPU's cache) | 175 |
| The same with zstd: compact; JSON | 281; 1,208 | 263; 1,573 |
| Of that, signing: compact; JSON | 12; 657 | |

**Rendering misses its budget.** 31% of it is 64 cache look-ups, which wait for memory, 13% the signature, and most of the rest
building and serializing messages. zstd adds 80 µs, and saves 39 KB, or 62 ms at 5 Mbit/s.

| Also tried | Result |
|---|---|
| zstd levels −1, −3, −7 | 72, 64, 56 µs instead of 80, for 11.2, 12.3, 14.1 KB instead of 10.3. Not kept. |
| Decoding a small request with a pooled context instead of a stream | 10 µs instead of 24. Kept. |
| Version digests inside each package | Not built: 2 KB of random bytes per reply, which the receiver can compute. |
| The generated request parser | Not used: 8 MiB of empty actions would become 4 million objects before a limit applies. |

## JSON

A cached fragment interns the text between its values, in plain and escaped form: 372 bytes (varied: 915), and no escaping when
it is sent. Its gain in CPU was not measured alone; its purpose is that every gateway can hold every version, as a client behind a
load balancer needs. Half of the remaining rendering is SHA-512 inside Ed25519, which hashes each payload twice. Only a signer of
our own could change that. A byte scanner instead of Jackson would save at most 170 µs, and was not built.

A later profile of real nodes gave the plain client twice the compact one's time on the event loops: 23% of it signing, 15% rendering,
8% parsing and 7% zstd. Variants took turns on 100 recorded replies and generated requests; medians in µs, of two runs where there are two figures.

| Change | Before | After | Decision |
|---|---|---|---|
| **Rendering punctuation and plain ASCII without Jackson's generator** | 191; 232 | 168; 205 | Kept; a property test compares the bytes |
| Separators in one array | 205 | 198 | Dropped |
| A shared fragment for applied verdicts | 205 | 202 | Dropped |
| Copying short pieces as three words | 168 | 175 | Dropped |
| Parsing with predicted field names | 168 | 164 | Dropped |
| Parsing without detecting duplicate fields, as a bound for a cheaper detector | 164 | 133 | Not built |
| zstd level −1 | 154 | 136, for 23% more bytes | Dropped |

[Signing](package-signing.md#faster-hashing) stays the largest part.

## Loading the cache

A sync whose versions are not cached reads them from the stores. `VersionLoader` walks the caseloads while the node is quiet.
A device's first sync took 1.9, 2.1 and 2.2 ms longer than its second without it, and 0.6 and 0.4 ms with it (medians of 200
devices, alternating runs). Loading a twentieth of the standard population cost 0.9 s of CPU. That is more than it saves, so it
never runs under load, and does not help a burst that follows a start at once.
