# I11: A node that had missed splits stopped the healthy nodes

**Who found it.** A model tester, on 0.2.0.

**How it showed.** It replayed 100 splits of one fact each from a chart of 180,000.

**Cause.** Each transferred the whole chart, and the serving node had no limit.

**Fix.** The giving replica sends only the moved facts, and selects them under a permit. I5 bounds the receiver.

**Test.** `MovedFactsReadTest#answerHasOnlyTheFactsOfTheMovedIdentifiers`.
