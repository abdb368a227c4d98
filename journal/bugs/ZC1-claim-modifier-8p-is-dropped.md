# ZC1: "Reconciliation not performed" cleared the discharge alert

**Who found it:** a model tester, on a cluster.

**How it showed:** A claim line or PR1 with CPT 1111F and the modifier 8P counted as a reconciliation.

**Cause:** No reader read a modifier.

**Fix:** 1P, 2P, 3P and 8P negate the fact, from `item.modifier`, PR1-16 and RIF's modifier columns. A mapping names its columns in `modifiers`.

**Cost:** Stored lines are corrected only when their files are imported again.

**Test:** `ClinicalMeaningTest#anExclusionModifierNegatesAClaimLine`, `PartialReadingsTest` and `withdrawal-histories.txt`, seen to fail.
