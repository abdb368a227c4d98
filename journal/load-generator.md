# Load generator

The generator has to offer about 4,000 full syncs/s and 800,000 rows/s from 16 cores, record enough
for every verdict to be checked, and add little to the waits that it measures.

## Design

- **The population is regenerated, not recorded.** Members and facts are a function of the seed and
  the member index. Everything else is recorded as sent, so the checker needs only that one generator.
- **Raw samples instead of histograms.** Two numbers per sync merge exactly across processes and
  machines, and give the per-second timeline too.
- **Each run uses new devices.** A loaded cluster can then be reused without saving device state.
- **Shared members get half as many actions.** At high rates nearly every action on a shared member
  meets another device's decision. Shared members fill about a fifth of a device, so equal weights
  would, by estimate, leave fewer than 85% applied. Measured with the weight: 96.6% in `storm`.
- **Partitions use a proxy.** Firewall rules and network namespaces need privileges that a test run
  lacks. The nodes bind to 127.0.0.2 and advertise 127.0.0.1, where the proxy listens and finds the
  sending node through `/proc`. It stalls bytes instead of dropping packets, so TCP's retransmission
  back-off after a partition is not reproduced.

## Cost

Measured against a throwaway TLS server that returned one recorded reply (200 verdicts, 20 packages,
12 KB compressed), on a 32-CPU AMD EPYC virtual machine with a load average of 29 to 56 from other
work. Each figure is one run; use them for direction only.

| Tablet worker, 1,000 syncs/s for 30 s | CPU per sync |
|---|---|
| Reply and payloads parsed with Jackson | 4.9 ms |
| Packages condensed by text search (`ReplyCondenser`) | 3.8 and 3.5 ms |

Before the change, threads that decode and encode JSON took 3.0 ms of a sync and the event loops
(TCP, TLS handshake, certificate path) 1.5 ms. Parsing the reply and its payloads was 53% of the Java
samples. The search depends on the gateway's field order, and fails loudly if a field is missing. The
largest remaining Java cost is encoding the request, at 18% of the samples.

A soft heap limit of 1 GiB without uncommit, tried against page faults under ZGC, gained nothing (4.2
against 3.9 ms in 15 s runs).

Two feed workers sent 6M claim rows at 924,000 rows/s, for 8.8 µs of CPU a row with compilation.

**Not shown:** 4,000 syncs/s. At 3.5 ms it needs 14 cores, and no idle machine was available. On the
busy machine the generator's own lateness (`dispatchLagP99Ms`) ranged from 40 ms to 1.8 s at 1,000
syncs/s, and was 6.5 ms in the baseline's first run. Discard a run in which it is a large part of the
p99, and add workers or load machines.

## Wrong guesses

- The first roster assigned shared members by device and slot. The hot members displaced some of
  them, and 91.8% of the visited members were on one device instead of 90%. A test of the skew found it.
- The split event's set-up sent its facts with one request per source. A background recomputation
  between two of them made an extra version.
- The split event expected every queued action to conflict, but its tablets also sent deliberately
  invalid actions under `chaos`. They now have no client faults; the expected count is unchanged.
- `bytesPerFact` read 1.9 on a small cluster whose facts were still in memtables. It is now reported
  only after a compaction.

## 6,000 checked syncs a second

Six minutes at three times the peer's rate are about 1.5M syncs and 300M verdicts. The generator spent 3 ms a sync, recorded each
43 KB request, and the checker shuffled every action as JSON.

- Each attempt is recorded as varints with a string table, without notes or device times, on which no verdict depends. A reply
  outside the 5% sample is recorded the same way. With the sample and the rows, that is about 3 KB a sync. The cost: the history of a
  simulated device no longer has its request as sent. An encoder's bug still shows as a wrong verdict.
- The checker shuffles in that format, and skips an evaluation that repeats one that changed nothing.
- One tablet process replaces four, because each compiles the same code again. At 600 syncs/s over three processes, C2 still took
  1.1 of 5.7 ms a sync after 25 s.

Against a throwaway TLS server with one recorded reply, on 12 CPUs of the 32-CPU machine that other work shared. One run each, 6,000/s
offered for 15 s; the first two had a profiler attached for 5 s. The histories were recorded, but cannot be checked.

| | Load average | CPU per sync, ms | Of that: event loops; encoding and decoding; collector | Completed/s | Lateness p99; wait p99, ms |
|---|---|---|---|---|---|
| JSON | 22 | 2.14 | 0.98; 0.89; 0.23 | 4,319 | 1,442; 8,585 |
| Compact, and one-shot zstd decoding | 28 | 1.77 | 0.97; 0.51; 0.27 | 5,999 | 6; 126 |
| Also a soft heap limit of 6 GiB instead of 2 | 51 | 1.57 | 0.88; 0.49; 0.18 | 5,999 | 9; 195 |

Only the collector's part of the last gain is the heap's. **Not shown:** a p99 under 100 ms at that rate, where the generator's CPUs are 80% busy.
The TLS library is 28% of the samples. At lower rates a sync costs more: 2.1 ms at 1,200/s against real nodes on an idle machine, with a lateness of 1.3 ms.

On that machine the check took 34 s for 22M verdicts without the skipped evaluations and 20 s for 29M with them. The first history
also had far more rows and fully checked packages, so the gain is not separated. No history of 300M verdicts has been checked.

### Changes of method

No figure was measured under both methods.

| Change | Favours |
|---|---|
| A skipped sync counts as one above the latency limit; before, one skip failed the trial | The ledger, slightly |
| A failed probe is tried once more, after a 25 s warm-up at load. The hold has one try at each rate. | The ledger: a cold JVM failed 1,800/s with a p99 of 3 s, and had 83 ms in the next probe |
| `failover` and `overload` run beside 20,000 rows/s instead of the backfill; `overload` lasts one minute instead of two | Not known |
| `morning` omits nine tenths of the versions, drawn at random | Bytes: 4.8 KB, against 10.8 for a full sync with all |

### More wrong guesses

- `normalSeconds` first ran until all nodes served again, so a slow second at a node's return counted as a 26 s failover.
- A check reported 4M violations, because the simulator was rebuilt after the run with a schema that had lost a field. The same scenario on one build had none.
- The varied population had 3.0 recommendations a package instead of 3.26, and no violation: a display text made inpatient stays lose their discharge time.
- Its lab codes are not from a LOINC release, which we do not have: they are numbers 9000 to 11999 with correct check digits. The drugs are real RxNorm products.

## The client's transport

The goal was 1.1 ms a sync instead of 2.1, and it is missed: the event loops alone take about 1 ms on a busy machine. In the
profile, 42% of them was the handshake inside BoringSSL, 8% the certificate's validation and about 15% system calls.
Variants took turns against the stub server of [the gateway](gateway.md); a gain is the median difference of 31 rounds.

| Step | Own gain, µs | Decision |
|---|---|---|
| Vert.x on NIO: 1,231 (907 to 1,585) | | |
| **Plain Netty on epoll**, with engines without finalizers or delegated tasks | 127 | Kept. It can also close a hedge's loser during its handshake. |
| **Coalescing packets** with `TCP_QUICKACK` and `TCP_CORK` | 18 | Kept |
| Resumed sessions | 108 | Off: `syncs.resumesTls` |
| Writing the history every 10 ms instead of waking a thread per sync | Not measured in turns; that thread took 61 and 85 µs before, 21 and 26 after | Kept |
| Pooled zstd contexts (commit 48d371f) | −54; −81 | Reverted |

I had assumed that pooling must gain, and only the next profile showed zstd's share doubled. Four threads compressing three bodies
of 3 to 8 KB took 146 and 153 µs with new contexts, 156 and 175 with one per thread, and 200 and 234 with a shared pool. A likely cause is
that a pooled context's tables are in another core's cache. At 52 KB the three are within 7 µs.

## Visit syncs

With charts, eight cores saturated at about 450 syncs/s and ran out of heap after 60,000 syncs. The goal is 4 ms of CPU time a sync, in bounded memory.

- **The leak.** A device kept every package and chart that it had ever received. Each request now takes a copy with only the held ones, which a late hedge can still use.
- **The history.** Every incremental reply was expanded with its renewed packages, serialized, parsed again and compressed, whatever the checked share. Now a device whose
  replies were all recorded records them as received. A sampled reply of any other device is expanded, and the rest are summaries.
- **Repeated work.** Each request hashed all 20 held charts twice, and each reply was decompressed twice.

Against a throwaway TLS server that replayed recorded replies of the visit population (37 KB compressed), 600 devices, 5% checked in full, a 2 GiB heap, three phases of 20 s.
The machine was a 2.8 GHz Xeon without SHA instructions, with a load average of 13 to 75; the worker had 3 CPUs. These are single runs, and include compilation.

| | Offered/s | CPU per sync in the last complete phase, ms | Lateness p99, ms | History per sync |
|---|---|---|---|---|
| 0.5.0's devices | 200 | 12.2; out of memory in the third phase | 82 | About 75 KB |
| Without the leak, with summaries | 300, not reached | 11.2, with a profiler, at the highest load average | 3,237 | 6.3 KB |
| Also one hash and one decompression | 200 | 6.2 in the second phase; 5.2 in the third phase of another run | 3 | 6.3 KB |

The middle run was too disturbed to separate the two gains. In its profile, the repeated hashing was 14% of the samples. In the last row the event loops take 2.4 ms,
against 1.0 on the EPYC machines above.

A higher rate finishes the compilation sooner. With a 3 GiB heap, the same 3 CPUs held 650 syncs/s in the four 15 s phases after the first, at 3.9, 3.3, 3.7 and 4.1 ms a sync, with a
lateness p99 of 6 to 30 ms and about 1 GiB of heap after a collection. That is 1,730/s per eight cores. **Not shown:** 2,000/s from eight cores, or any such rate against real nodes.

### Checking findings

Each finding is one step of the member's version automaton, for the rules whose last evaluation read its value sets. A state also has the device whose confirmations
it continues. The findings of one request may share a version number, so a change raises the lowest possible number only once per request.

| For the 95% that are summaries | Cost | Decision |
|---|---|---|
| Versions only, as before | | Misses every outdated chart |
| A hash of each section's items | The model cannot compute it without ingredients | Rejected |
| **The newest system time of an item, and which sections are shortened** | 2% of the worker's samples | Kept. It misses a chart that is outdated only by a removal, or that lacks an item older than its newest. |
| Sampling devices instead of syncs, so that the others hold no content | A search changes the share between phases | Rejected |

Four planted bugs show that it is enough on real nodes: a renewal despite later facts (437 violations, from summaries alone), despite another version (203) and despite an expired
item (32), and a decision that does not see its request's findings (60). The first run under faults had one false violation, from a revision that was both retracted and corrected.

Checking 6 minutes at 700 syncs/s was not run. A history of 332 fully checked syncs on 540 members took 11 s of CPU time on the Xeon without the audit's reads: about 14 ms per
fully checked sync, 9 ms per sync for its replay, and 3 ms per member. That extrapolates to about 45 CPU minutes, which divide among the cores. Removing two regular expressions
and a search for variants afterwards addressed about a seventh of that profile.

### Shards

Probes ran on a fixed schedule, and a shard stopped when its wait for recomputation passed the next start. The shards now meet before each phase, and exchange whether they sustained it.
The exits during an outage did not recur when two shards lost all nodes for 70 s. The leak is their likely cause, so a worker now exits on its first `OutOfMemoryError`, and its parent names the status.
