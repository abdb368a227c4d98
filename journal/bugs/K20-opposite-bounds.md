# K20: Two partial dates were never read at opposite bounds

**Who found it.** A model tester, from the project's own records of 0.2.0.

**How it showed.** A fall and palliative care, both dated by year, gave clear.

**Cause.** Only the two uniform extremes were evaluated.

**Fix.** Each combination is evaluated, per fact up to four, and otherwise per group of value sets. That costs up to 16
evaluations of a rule, or 32 with a partial birth date. Instants between the extremes are still not tried.

**Test.** `BundledRulesTest`, the cases under "Partial dates".
