# G18: 1,000 conflicts on one large row stopped a node

**Who found it.** A model tester, on 0.2.0.

**How it showed.** Each conflict repeated two facts of 0.5 MB.

**Cause.** A reply's explanations had no byte limit, and their versions were read at once.

**Fix.** Versions are streamed. After 2 MiB of facts, a sync's explanations only count their changes, and a page of reviews ends.

**Test.** `LargeRowTest#conflictsCountTheirChangesPastTheLimitAndReviewPagesListThemAll`.
