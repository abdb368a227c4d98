# R2: The route "topical" hid a fentanyl patch

**Who found it.** A model tester, on 0.2.0.

**How it showed.** `opioid-benzodiazepine` was clear.

**Cause.** The qualifier overrode the dose form.

**Fix.** It is ignored for ingredients whose skin forms are all systemic, also when only the ingredient is coded. For another
systemic product, code and route contradict, so the drug is unknown.

**Test.** `BundledRulesTest`, the cases under "The route".
