# QC6: Equal weights of separate visits on one account counted as one

**Who found it:** a model tester, on a cluster. It was a regression from 0.4.0.

**How it showed:** Four A04s had one PID-18, no PV1-19 and an undated weight. Three were equal, and only the first was kept, so a gain of 3 kg in a day was clear.

**Cause:** The fixes of XW1 and YF4 took the account number for the visit's.

**Fix:** Without PV1-19, each A04 starts a new measurement.

**Cost:** Such an A04 that is resent with a new time repeats its weight, as in 0.4.0.

**Test:** `Hl7HistoriesTest#eachRegistrationOfAnAccountHasItsOwnWeight`. The tester's script failed before the fix.
