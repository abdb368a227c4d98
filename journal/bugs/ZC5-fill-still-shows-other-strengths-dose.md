# ZC5: A fill still showed another strength's dose

**Who found it:** a model tester, on a cluster.

**How it showed:** "2 tablets" of warfarin 2.5 mg stood under a fill of 5 mg if the quantity was in the prescriber's TQ1, if RXE-2 had only its alternate coding, or if only RXE-25 and RXD-16 differed.

**Cause:** The fix of [YC2](YC2-substituted-fill-shows-wrong-dose.md) compared only the first codes of the RXE and the RXD.

**Fix:** `DrugProduct` compares both codings and the strengths of any two drug segments. Directions or a quantity for another product follow "Ordered as".

**Cost:** None known.

**Test:** `Hl7ReaderTest#namesTheStrengthThatADoseWasOrderedFor`, seen to fail.
