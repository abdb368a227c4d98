# SL9: A full log blocks adding nodes and backups

**Who found it.** A model developer, from a lead.

**How it showed.** `cluster nodes add` and backups waited while the log was full.

**Cause.** Both needed a ready node, and a full log makes every node unready.

**Fix.** They need only a node that accepts operations.

**Test.** `NodesCommandTest.nodeIsAddedWhileTheLogIsFull` and `backupIsTakenWhileTheLogIsFull`, and `OperationsRoutesTest`. These
use mocks; a model tester ran both commands on real nodes.
