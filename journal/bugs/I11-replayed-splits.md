# I11: A node that had missed splits stopped the healthy nodes

**Who found it.** A model tester, on 0.2.0.

**How it showed.** It replayed 100 splits of one fact each from a chart of 180,000.

**Cause.** Each transferred the whole chart, and the serving node had no limit.

**Fix.** The giving replica sends only the moved facts, and selects them under a permit. I5 bounds the receiver.

The script later failed once on shared cores, because the node was not ready in 180 s. Thread dumps showed why: loading a chart passed over all its records
for each earlier split, so the replay was quadratic. A timeline now indexes its records by identifier. From one saved directory, on six busy cores,
the node was ready after 48 s instead of 101 s, with 74 instead of 145 CPU seconds; one run each. Each split still loads the chart once.

**Test.** `MovedFactsReadTest#answerHasOnlyTheFactsOfTheMovedIdentifiers`, `SplitChartLoadTest`.
