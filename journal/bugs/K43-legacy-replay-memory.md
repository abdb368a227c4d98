# K43: Replaying entries of 0.1.0 loads a member's facts without a limit (open)

**Who found it.** A model tester, from what the journal and the manual of 0.2.0 recorded.

**How it showed.** It takes 0.7 GB of heap per million facts of one member.

**Cause.** Engine 1 had no chart limit, and a replay must write the same rows.

**Fix.** None. Such loads now run one at a time (I5, C14), and an import carries only the moved facts (I11). A limit would change
history, and a streaming evaluation and append were not attempted. Only entries that 0.1.0 had not flushed are affected.

**Test.** `MovedFactsReadTest#replayOfEngineVersionOneLoadsNoMoreThanAFullChart`, which is expected to fail.
