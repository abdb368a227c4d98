# ADV4: An unknown age lowered the severity without a flag

**Who found it.** A model tester of 0.4.0.

**How it showed.** Without a birth date, `anticoagulant-nsaid` was a warning and was not under `cannotAssess`.

**Cause.** An unknown condition of a finding was read as false. A rule case expected that outcome.

**Fix.** From engine version 5, the rule is also listed if the condition of an earlier finding is unknown.

**Test.** `rule-cases.csv`, the cases with `born=`.
