# VC8: A hospice record without a stated end suppressed a critical alert

**Who found it.** A model tester, before release.

**How it showed.** A five-year-old hospice encounter without an end, or a resolved condition with a recent `lastUpdated`, cleared `opioid-benzodiazepine` without a flag. Release 0.4.0 alerted.

**Cause.** `overlapping`, the fix for ADV8, read every encounter without an end as ongoing, and took the FHIR reader's substitute for an abatement as the end of care.

**Fix.** An encounter without an end continues only with the qualifier `ongoing`, like a procedure. The FHIR reader marks a substituted end with `unknownEnd`, and `overlapping` then tests only the start. The checker's model follows. No bundle of engine version 4 calls `overlapping`.

**Cost and stored data.** The row of `rule-cases.csv` with an open encounter of 120 days now needs `ongoing`; without it the rule alerts, as in 0.4.0. A condition without an end is still active at any age. Two substituted ends have no mark, and count as stated: one that 0.4.0 stored, until the resource is imported again, and the time of an HL7 message that ends a problem.

**Test.** `rule-cases.csv`, `FhirReaderTest#marksTheEndOfAConditionThatIsOnlyItsLastUpdate`.
