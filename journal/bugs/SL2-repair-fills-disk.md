# SL2: A failing repair copied the damaged segment once a second

**Who found it.** A model, by reading the code.

**How it showed.** While the segment could not be rewritten, `log/damaged` gained a copy of up to 8 MiB at each attempt.

**Cause.** Each attempt kept its copy under a new name.

**Fix.** The copy is named by its content.

**Test.** `DamagedFileTest.repairThatFailsRepeatedlyKeepsOneCopyOfTheSegment`.
