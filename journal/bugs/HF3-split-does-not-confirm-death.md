# HF3: A source removed a death that a split had stated

**Who found it.** A model tester, on three nodes.

**How it showed.** The split stated the date that the source had reported, and the source's reversal then applied without an item.

**Cause.** Only an enrolment or an edit confirmed a report ([ID1](ID1-reversal-removes-restated-death.md)).

**Fix.** A split confirms its target's reports of the stated date.

**Test.** `DemographicsTest#sourceCannotRemoveADeathThatASplitRestated`.
