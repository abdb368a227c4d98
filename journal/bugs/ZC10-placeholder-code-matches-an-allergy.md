# ZC10: A placeholder code matched an allergy to any drug

**Who found it:** a model tester.

**How it showed:** A tape allergy and Eliquis, both under `UNK` or with texts of over 64 characters, raised a critical `drug-allergy`. So did equal HL7 codes without a system.

**Cause:** `sharingCode` took equal codes for one substance.

**Fix:** From engine version 5, one display must also contain the other. Both records stay unclassified, so the rule still cannot be assessed.

**Cost:** None known.

**Test:** Six rows of `code-cases.csv`, three of them seen failing. The tester's script passes.
