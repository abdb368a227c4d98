# NF7: A refill approval did not extend its order

**Who found it:** A model tester left it as a lead, and a model fixer repeated it.

**How it showed:** An `AF` that repeated the first timing left the order ended.

**Cause:** It was read as a change with that timing.

**Fix:** The approved fills, at least one, follow the approval and the first fill. The reader cannot tell a stated end that has not passed from a new one, so `OrderReducer` extends it if an earlier row had it. A later change or ending that repeats that end keeps the extension.

**Cost:** The event action `reopen` now applies to orders. After an approval, a change that means to return to the first end is read as a repeat.

**Test:** `withdrawal-histories.txt` and `hl7-histories.txt`, seen to fail.
