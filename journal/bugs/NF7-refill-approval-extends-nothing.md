# NF7: A refill approval did not extend its order

**Who found it:** A model tester left it as a lead, and a model fixer repeated it.

**How it showed:** An `AF` that repeated the first timing left the order ended.

**Cause:** It was read as a change with that timing.

**Fix:** The approved fills, at least one, follow the approval and the first fill. A stated end that has not passed is kept.

**Cost:** An approval shortly before a stated end that it merely repeats still extends nothing: the reader cannot tell it from a new end.

**Test:** `withdrawal-histories.txt`, seen to fail.
