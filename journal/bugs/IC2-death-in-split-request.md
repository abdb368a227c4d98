# IC2: A death in a split request ends on another member

**Who found it.** A model tester, on the fix of IB15.

**How it showed.** After a further merge and split, the deceased was alive and the living member deceased.

**Cause.** The patients that the first split rewrote looked like a source's reversal.

**Fix.** A version that creates a member or links an identifier is no reversal.

**Test.** `RepeatedSplitTest#deathInASplitRequestIsAStewards`.
