# R15: A placeholder value counted as a normal result

**Who found it.** A model tester, on 0.2.0.

**How it showed.** An eGFR of 999999 cleared the alert on 24.

**Cause.** `maxValue` applied only to unclassified codes, and eGFR and weight had none.

**Fix.** A listed result outside its set's range has no usable value.

**Test.** `BundledRulesTest`, the cases under "An impossible value".
