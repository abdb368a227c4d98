# Suspicions about the gateway, memory and the server's tests

A model tried these on six cores of a busy machine, with 1 GiB heaps unless stated; one run each.

| Id | Question | Result |
|---|---|---|
| K36, K77 | Why did slow tablets not finish, and sync twice? | [Reproduced and fixed](bugs/K36-slow-links-small-heaps.md). |
| K37, K38 | Does resident memory stay within the manual's 1.5 GiB beyond heap and budget? | Yes, in these runs; there is still no hard cap. One node with a 6 GiB heap, a 4 GiB budget and all 64 partitions loaded 24M members and 30M facts in 11 minutes, stored 4.7 GiB and peaked at 5.8 GiB resident. So the merges of a catalog of K37's size are bounded. Its 300M facts and the copies between nodes were not run. With a 1 GiB heap, a budget of 512 MiB and 6,000 slow tablets, each node peaked near 2.0 GiB in four runs. K38's 3,000 syncs a second need more cores, and were not repeated. |
| K41 | Two replicas differ while the third is away | By the code and `SupervisionSimulationTest`, both wait. It takes a wrong computation, which assumption A1 excludes, and an answer from either could be wrong. Unchanged. |
| K63 | Concurrent requests pass the limit of 10,000 visits | [Confirmed and fixed](bugs/K63-concurrent-visit-limit.md): on three nodes, 1 of 48 requests of 9,000 is accepted, instead of 10. |
| K69, K75 | A backup under load; starved sweeps | The limit is real. Three nodes had `logRetentionMiB` 64 and `copyMiBPerSecond` 2. A backup beside 32 MB of rows completed in 35 s. One beside 400 MB failed with the documented message, but only after copying for 180 s. Its repeat without load completed, and no node exited. By the code, the log is also limited in entries, which the manual omitted and now states; that limit was not run. Earlier, beside a backup, 16 members without a visit were evaluated within 3.2 s. |
| K71 | A reply that trickles never times out | By the code, the Java client hedges after its hedge delay of silence and gives up after 20 s of it. A steady trickle cannot be told from a slow link, which must finish. Unchanged. |
| K93 | Admission tests that 0.2.0 removed | Compared by name, and read where in doubt. Refusals, priorities, shares, stalls and diversion have successors in `AdmissionTest`, `HttpsServerTest` and `ReportDecisionsTest`. A device's own stalled uploads had none, and have one again. |
| K96 | CI skips the tests of lopsided input | They run, on one cluster, in about 11 minutes. A split into five clusters was reverted, because no heap then carried the other workloads' data. |
| K102 | Cancellation has no test | `HttpsServerTest#handlerIsCancelledWhenItsClientDisconnects` covers it. |
| | Server tests that poll or strip fields | A search found none that strips. `LostUpdateTest` polled until the count of reviews was right; it now checks every count, and waits only for the metric. The other polls wait for a state. |
| | The contract test | It now covers `POST /v1/admin/growth`, and compares the count of reviews with their list. |

K74, K76, K78 to K87 and K100 concern runs at a larger scale, or other parts, and were not tried here.

## Reproductions after the fixes

G1 to G19, C11, C14, C15, E20, H5, I5, K52, L14, GA1, GA3, GA5 and GA6 pass. So do G13 with `--literal`, G12 on three nodes, G17 with 450 requests, C11 with `--no-sync`,
and a copy of G9 with control characters, 300 members and smaller batches. A copy of GA4 that expects 401 and a `confirmedAt` passes.

I11 with 100 splits passed three times. In an earlier run, which shared its cores with 6,000 tablets, no node exited, but the restarted one was not ready within 180 s: [the replay was quadratic](bugs/I11-replayed-splits.md).

Directories that unchanged 0.2.0 left failing serve again, without a further exit:

| Script | Read back |
|---|---|
| G1, G13 | Both facts, and a sync |
| G12 | 128 of 128 actions, and a sync |
| C11 with `--no-sync` | 700 of 700 facts, and a sync |
| I5 | 19 merges, not compared with the acknowledgements; all 24 targets answer; three charts counted, each with its 180,000 facts |
