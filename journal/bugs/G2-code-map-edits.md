# G2: Edits of a code map exhausted every heap

**Who found it.** A model tester, on 0.2.0.

**How it showed.** Two of three nodes exited after 54 edits of a map of 49,000 codes.

**Cause.** The last 4,096 environments each retained their code tables. So did the cache of older periods and each cached chart.
The maps of all sources had no common limit.

**Fix.** Only the last two activations stay; older ones are read from the store into soft references, and a new activation drops
the cached charts. All maps together have at most 250,000 codes and 24 MiB; stored maps past that still open and may shrink.

**Test.** `CodeTableLimitTest#replacedCodeMapsAreReadFromTheStoreAgain` and `#codeMapsOfAllSourcesShareOneLimit`.
