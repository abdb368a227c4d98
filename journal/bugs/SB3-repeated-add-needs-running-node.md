# SB3: Repeating an interrupted growth failed once the first node had stopped

**Who found it.** A model tester, on the fix of OB2.

**How it showed.** On one machine, the repeated `nodes add` tried to connect for 2 minutes and exited with 1.

**Cause.** The manual said to repeat the command, which starts no node.

**Fix.** Only the manual changed: `cluster start` first recovers.

**Test.** None of its own. [OB2](OB2-interrupted-growth-never-starts.md) has the test of an interrupted growth.
