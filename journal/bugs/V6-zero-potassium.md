# V6: A potassium of 0 hid one of 6.8

**Who found it.** A model tester, on 0.2.0.

**How it showed.** `hyperkalemia-raas` was clear.

**Cause.** Value sets had no minimum.

**Fix.** They have `minValue`, which acts like `maxValue`.

**Test.** `BundledRulesTest`, the cases under "An impossible value".
