# LOG4: Voters with empty directories created a second log

**Who found it.** A model tester.

**How it showed.** A sole voter whose volume was not mounted started an empty ledger, and the second node replaced its stores by empty ones.

**Cause.** Creation consulted only the voters' own directories.

**Fix.** It now needs a reply from every node of `initialNodes`, and none may have stores, know of an election, or have a term in its `voterRecordFile`. The record alone would not do, because by default it is on the volume of `dataDir`.

The cost: a new cluster starts only once all configured nodes run. A restored one waits at most 10 s for non-voters, because an empty directory never has a backup's state.
A cluster whose every node has lost both directory and record equals a new one. Stores that 0.4.0 replaced are in `stores/foreign`.

Five tests created a log beside a configured node that did not run or accepted no polls, or reused a history after a wipe. Only their set-up changed.

**Test.** `LogCreationTest`; the mutants `CREATION_IGNORES_RECORD` and `CREATION_IGNORES_NON_VOTERS` of `ProtocolModelTest`.
