# JF2: A report that rewords a local test keeps its earlier result

**Who found it:** a model tester, on a node. It is a regression from 0.4.0.

**How it showed:** A preliminary `K^Potassium` stayed effective beside the final `K^Potassium, serum`, with an item. So did two tests under one local code that a later report listed in another order. There was no item if the order had only OBR-2 and the reports had different times, or if a reworded deletion arrived before its result.

**Cause:** The fix of [NF8](NF8-placeholder-test-code.md) takes another name under a local code for another test. The input does not tell the two apart.

**Fix:** None; it is open, and no code was tried. Undoing that fix would let one test replace another without a flag, which is worse. Numbering the results per name was rejected on paper: the second test would match the first that 0.4.0 stored.

**Cost:** None.

**Test:** `OpenRecordIssuesTest#aFinalThatRewordsALocalTestReplacesItsResult`, a known issue.
