# SC1: A node that was paused during a change of the secret commits an ended token's write

**Who found it.** A model tester, on the fix of SB1.

**How it showed.** In three of four runs, just after the pause.

**Cause.** Only the node's cached readiness checked the secret.

**Fix.** Each proposal has a condition on a log register that a change of the secret raises, and a node whose secret is listed as
replaced proposes nothing. It costs one condition per entry.

**Test.** `LogWriterTest`, which checks only that the condition is sent.
