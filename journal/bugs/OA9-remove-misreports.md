# OA9: `nodes remove` misreported its effect

**Who found it.** A model tester.

**How it showed.** An unknown id was "removed", a refused command removed its first node, and the default backup went to a removed node.

**Cause.** Nothing was checked before the first request.

**Fix.** The command checks the ids and the remaining count first. A backup goes to the first ready member.

**Test.** `OperationsTest.neitherALateDrainNorARefusedRemovalChangesANode`.
