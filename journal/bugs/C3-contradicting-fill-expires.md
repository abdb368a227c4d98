# C3: A contradicting fill ran out while the pharmacy was behind

**Who found it.** A model tester, on 0.2.0.

**How it showed.** An omeprazole fill left the evidence of `anticoagulant-nsaid`, and an offline dismissal conflicted.

**Cause.** Only supporting fills were retained.

**Fix.** Contradicting fills are retained too, except variants of a supporting record, which could displace it.

**Test.** `EvaluationScenarioTest#silentPharmacyChangesNoVersion`.
