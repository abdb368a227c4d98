# VL2: A retry after a vouch committed twice

**Who found it.** `ForkedLogTest`, once, on an overloaded machine. A model tester traced it. It was not shown on a cluster of processes.

**How it showed.** One submission committed at index 93 and again at 1,110.

**Cause.** A submission names a committed index, after which the leader searches for an earlier attempt. A node that ran across a vouch for a shorter log named an index that the log had lost.
Its first attempt committed below that index, so the search for its retry missed it.

**Fix.** A leader refuses a submission whose index it has not committed, and replies with its own. The submitter uses that one once all of its attempts have been refused.

**Test.** `ForkedLogTest.retryFromANodeThatKnowsALostIndexCommitsAtMostOnce`.
