# RD23: A resolution without a choice left a record with two patients

**Who found it:** a model reviewer.

**How it showed:** Resolving a dispute without `--choice` ended the flag and kept a misfiled result in both charts.

**Cause:** No choice meant keeping every reading, whoever had it.

**Fix:** It is refused if the readings belong to several patients. `--choice keep` still keeps them all, as does a box in the console's form.

**Test:** `DisputeResolutionTest`, whose case expected the old default.

**Not changed:** A source's settings, such as `unterminatedFiles`, are an admin's statements about input that looks the same either way.

**Cost (YF3):** A model tester noted that this refuses a call which 0.4.0's manual allows. It stays, since that call left a result with the wrong patient. The changelog has the step.
