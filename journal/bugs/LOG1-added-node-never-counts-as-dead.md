# LOG1: An added node never counted as dead

**Who found it.** A model tester.

**How it showed.** A node that had joined by `nodes add` died. Long after, a restart of the others waited for it without end.

**Cause.** `DeadNodes` tracked only the configuration that the process had read at its start.

**Fix.** It also tracks every member of the topology.

Recording the live nodes instead was rejected: an old disk would then take a node that was added later for dead, and serve without it.
For the same reason a host that is appended to `initialNodes` but never added is awaited until the voters have once run with that configuration.

**Test.** `TwoRolledBackDisksTest.coldStartNeedsNoReplyFromADeadMemberThatWasAddedWhileTheVotersRan`.
