# CA7: Unrelated records flagged rules

**Who found it.** A model tester, while checking the fixes for 0.3.0.

**How it showed.** Urine potassium, a weight difference and "Family hx" gave `cannotAssess`. A cream of ketoprofen and clonidine
counted as a systemic NSAID.

**Cause.** The excluded keywords lacked those words, and one transdermal ingredient made a whole mixture systemic.

**Fix.** The words are excluded, and only the value set's own ingredients count. Other wordings can still raise a flag, which a
code map removes.

**Test.** `BundledRulesTest`, the last cases of `code-cases.csv`.
