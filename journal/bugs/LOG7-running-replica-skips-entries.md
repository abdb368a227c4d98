# LOG7: A running node skipped entries after a vouch

**Who found it.** A model tester.

**How it showed.** After a vouch for a sole voter's shorter log, the second node answered 8 of 16 reads without an acknowledged fact. Then every partition stopped.

**Cause.** A store's last entry was compared with the log only when the store was opened. A tail waited for its next index, and continued there once the new entries had reached it.

**Fix.** Each read of a tail, local or remote, carries the system time of the entry before it. The source refuses if it has another time there, or if its shorter log has already passed that time.
The node then closes its stores, and opening them sets them aside as after a restart. A commit at an index that the node had already applied stops them too, before a read can use that barrier.

Three other values only ever rose, and so kept the lost entries' indexes: the known committed index, which bounds the search for duplicates; the sample of the apply lag; and the requested truncation. Each now follows the log down.

The cost is one field in a read request. A 0.4.0 store that skipped entries differs in its digest, which stops it.

**Test.** `ForkedLogTest`; `SupervisionSimulationTest.barrierAtAnIndexThatTheNodeHasAppliedStopsItsReplicas`.
