# Checking that 0.4.0 replaces the earlier releases

## The problem

The fixtures show that one node opens old data. They show nothing about a cluster that is upgraded under load, or about 0.3.0's clients.
The fixture's workload also lacked about 70 stored names, so 0.4.0 could not record its own.

## Upgrades with real processes

Three nodes of each release were killed under four writers, and started with e055a2d3. Every resent upload returned its verdicts.

| Release | As-of answers compared | Routes | Different |
|---|---|---|---|
| 0.1.0 | 166 | 17 | 0 |
| 0.2.0 | 269 | 27 | 0 |
| 0.3.0 | 1,774 | 27 | 0 |
| 0.3.0's backup, restored with `--keep-tokens` | 154 | | 0 |

A single 0.4.0 node among those of 0.3.0 waits, names the two protocols, and does not disturb the others. It cannot return to 0.3.0,
which refuses its regenerated `node.json`. 0.3.0 does restore its own backup with the upgraded cluster's `definition.json`.

## 0.3.0's clients

A few calls would have shown little, so 0.3.0's own acceptance and feed tests ran, with its client and command line, against nodes of 0.4.0.
Of 350 tests, 311 passed, 8 were skipped and 31 failed. No failure was a refused request or an unreadable reply.

| Cause | Evidence |
|---|---|
| A known issue of 0.3.0 now passes | Six tests say so |
| An ambiguous row is now disputed, or ordered by its times | The histories give what 0.4.0's own importer is expected to give, except one flagged allergy's start, which is as in 0.3.0. Of the other feed tests, four were compared with their successors, and the rest only read. |
| A survivor's actions include those of merged members | Documented in semantics.md |
| Two rules have more `cannotAssess` than 0.3.0's checker expects | Probably the search inside partial dates (46e21362), which those histories have. Not traced case by case. |

## The wait

Three nodes with 1 GiB heaps and the generator shared four CPUs of a busy machine, so these single runs are rough. None had a violation.

| Scale; syncs/s | From | Ready | Longest wait |
|---|---|---|---|
| 0.05; 15 | 0.3.0 | 27 s | 76 s |
| 0.05; 15 | The same build, which is a plain restart | 32 s | 46 s |
| 0.1; 10 | 0.3.0 | 25 s | 82 s |

## The fixture

A full chart was exempt as too large. With long, repetitive displays it compresses well, so it is now written.
The first guess for a split's lease, any split beside writes, was wrong: only a split with `previewAsOf` takes one.
