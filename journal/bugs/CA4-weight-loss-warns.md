# CA4: A weight loss warned of a gain

**Who found it.** A model tester, while checking the fixes for 0.3.0.

**How it showed.** 83 kg without a time, and 81 kg that evening, fired the rule.

**Cause.** The fix of R14 took "may precede" for "precedes".

**Fix.** Such a baseline is a candidate, so the rule is unknown.

**Test.** `BundledRulesTest`, the cases under "Beside a time".
