# K36: 6,000 tablets on slow links never finished

**Who found it.** A model developer, in one run before 0.2.0; see [admission](../admission.md). Another model reproduced it.

**How it showed.** Each tablet uploads 600 actions with notes, about 195 KB, at 50 kbit/s. The nodes answered over twice as many syncs as there were
tablets, and the run did not end. The version caches had explained the earlier exits.

**Cause.** Three faults, none in a node.

- The Java client's kernel took the whole upload at once. The client saw no progress, gave up after 20 s of the 31 s needed, and began again.
- The simulator's link buffered 8 MiB, which also hid the progress, and delivered abandoned uploads. Its chunks of 16 KiB made it silent for 2.6 s, so downloads were hedged (K77).
- The client took 408 as final, although the API asks for a resend.

**Fix.** The client leaves at most 16 KiB unsent in the kernel, and resends after 408. The link buffers about 100 ms. The socket option needs
Linux, and cannot see into a proxy that buffers; there a `Tablet` still shrinks its batch after a timeout.

Three nodes with 1 GiB heaps and four generators shared six cores. There were 160,000 members and no fast tablets; one run each. The simulator was patched to prepare all devices at once.

| Build | Finished | Answers with 200 | Result |
|---|---|---|---|
| Only the small chunks | Not counted | 15,855 | Stopped after 6 minutes |
| Without the resend | 5,137 | 5,137 | The others stopped at 408. |
| All fixes | **6,000** | 6,060 | The last after 199 s; no violation; no exit; one full collection |

In the last run, 2,043 uploads stalled for 15 s and got 408. Whether the saturated generators caused that was not determined.
The link's change also made the workload easier: these runs say nothing about deeply buffered links, where an unsplit upload of over 20 s still times out.

**Test.** `PoorLinkTest#anUploadThatProgressesOutlivesBothTimeouts` and `#resendsAnUploadThatTheGatewayFoundStalled`; `ShapedLinkTest`.
