# QC2: A computed supply ended an opioid early

**Who found it:** a model tester, on a cluster. It was a regression from 0.4.0.

**How it showed:** Oxycodone as needed got 5 days from RXE-19, so a critical alert was clear without a flag. A daily dose in milligrams, "as needed" only in a FHIR text, and an amount that counts packs had the same effect.

**Cause:** The fixes of NF6 and NH6 stored the amount divided by the dosage as the supply. That is only a lower bound.

**Fix:** One rule replaces further special cases: such a quotient is used only if it is at least the default of 30 days.

**Cost:** A short course without a stated supply or duration counts 30 days, as in 0.4.0.

**Test:** `hl7-histories.txt` and `fhir-histories.txt`, seen to fail on a node. The tester's script passes.
