# C13: Variants that differ in codings depended on arrival order

**Who found it.** A model tester, on 0.2.0.

**How it showed.** With the extended row first, both were effective and contradicted.

**Cause.** A record's first row was never registered as replacing another.

**Fix.** From engine 3, a variant is replaced by any that has all its codings and more. At most 16 variants of one statement are
compared.

**Test.** `EvaluationScenarioTest#addedCodingReplacesTheRowInEitherOrder`.
