# K36: 6,000 tablets on slow links never finished

**Who found it.** A model developer, in one run before 0.2.0; see [admission](../admission.md). Another model reproduced it.

**How it showed.** Each tablet uploads 600 actions with notes, about 195 KB, at 50 kbit/s. The nodes answered over twice as many syncs as there were
tablets, and the run did not end. The version caches had explained the earlier exits.

**Cause.** The client's kernel, and then the link's buffer of 8 MiB, took the whole upload at once. The Java client saw no progress, gave up after 20 s of
the 31 s needed, and began again. It also took 408 as final, although the API asks for a resend.

**Fix.** The client leaves at most 16 KiB unsent in the kernel, resends after 408, and sends `Prefer: upload-progress`. A node then repeats `100 Continue`
while the body arrives. An HTTP proxy that reads a whole request first reports nothing, so each upload that times out doubles the timeout of the request's next attempts. With the defaults, an upload may take 80 s there.

A first fix also cut the simulated link's buffer to 100 ms, which made the run easier. That is reverted.

Three nodes with 1 GiB heaps and four generators shared six cores. There were 160,000 members and no fast tablets; one run each. The simulator was patched to prepare all devices at once.

| Build | Link's buffer | Finished | Answers with 200 | Result |
|---|---|---|---|---|
| Without the resend | 100 ms | 5,137 | 5,137 | The others stopped at 408. |
| Without progress reports | 100 ms | 6,000 | 6,060 | The last after 199 s; 2,043 answers with 408 |
| All fixes | **8 MiB** | **6,000** | About 6,600 | The last after 142 s; no 408, violation or exit |

**Test.** `BufferedUploadTest`; `PoorLinkTest#anUploadThatProgressesOutlivesBothTimeouts`, `#anUploadWithoutProgressReportsOutlivesTheAttemptTimeout` and `#resendsAnUploadThatTheGatewayFoundStalled`.
