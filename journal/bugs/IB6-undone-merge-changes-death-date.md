# IB6: An undone merge changed the date of death

**Who found it.** A model, by reading the fix of I1.

**How it showed.** Of two sources' dates, the member had the first reported, and afterwards the earliest.

**Cause.** The split always chose the earliest.

**Fix.** It prefers the former date while a source still reports it.

**Test.** `SplitTest#undoneMergeKeepsTheDateOfDeath`.
