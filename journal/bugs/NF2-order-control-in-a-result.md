# NF2: ORC-1 `CA` in a result message cancelled nothing

**Who found it:** A model tester left it as a lead, and a model fixer repeated it.

**How it showed:** A pending result stayed pending after a cancellation without OBR-25.

**Cause:** Only OBR-25 `X` was read.

**Fix:** ORC-1 `CA`, `CR` or `OC`, or ORC-5 `CA`, cancels its own OBR if OBR-25 reports no result. If an OBX reports one all the same, it is loaded and the message is quarantined.

**Cost:** None known.

**Test:** `withdrawal-histories.txt`, seen to fail.
