# K43: Replaying entries of 0.1.0 loads a member's facts without a limit (open)

**Who found it.** A model tester, from what the journal and the manual of 0.2.0 recorded.

**How it showed.** It takes 0.7 GB of heap per million facts of one member.

**Cause.** Engine 1 had no chart limit, and a replay must write the same rows.

**Fix.** None. Such loads run one at a time (I5, C14), and an import carries only the moved facts (I11). Only entries that 0.1.0 had not flushed
are affected. A million weights were measured: 74 MB serialized, 229 MB as parsed facts with interned texts, and 417 MB as a timeline.

Release 0.1.0 was copied while it enrolled a member with a million unlinked weights, and each build replayed that directory on one node; one run each.

| Build | Completes with | Exits with |
|---|---|---|
| 0.1.0 | 1,024 MiB | 768 MiB |
| This build | 1,024 MiB, in 18 s | 768 MiB |
| A prototype that resolves the imported records in windows, and shares their facts with the receiving timeline | 768 MiB, in 56 s | 640 MiB |

So in this case the upgrade needs about the heap that 0.1.0 needed for the same entry. The prototype only moved the threshold, and was dropped.

| Option | Verdict |
|---|---|
| Apply the chart limits | The replay would contradict answers that 0.1.0 gave, and replicas that had flushed the entry. |
| Resolve records in windows, and keep only the effective facts | Saves at most 190 MB per million, so it moves the threshold and bounds nothing. |
| Evaluate from a sorted file | The only bound. Rules filter, sort and index their lists freely, so it is a second rule engine. A merge of 0.1.0 also appends all facts as one value of one transaction. Not built. |

A second model found no smaller option. Any limit changes what the entry writes, which replicas that had flushed it would then contradict. Nothing is lost:
the node serves once it has the heap that 0.1.0 needed, and a graceful stop of 0.1.0 leaves no such entry to replay.

**Test.** `MovedFactsReadTest#replayOfEngineVersionOneLoadsNoMoreThanAFullChart`, which is expected to fail.
