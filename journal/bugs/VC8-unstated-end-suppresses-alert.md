# VC8: A hospice record without a stated end suppressed a critical alert

**Who found it.** A model tester, before release.

**How it showed.** A five-year-old hospice encounter without an end, or a resolved condition with a recent `lastUpdated`, cleared `opioid-benzodiazepine` without a flag. Release 0.4.0 alerted.

**Cause.** `overlapping`, the fix for ADV8, read every encounter without an end as ongoing, and took the FHIR reader's substitute for an abatement as the end of care.

**Fix.** An encounter without an end continues only with the qualifier `ongoing`, like a procedure. The FHIR reader marks a substituted end with `unknownEnd`, and `overlapping` then tests only the start. A second fix limits hospice and palliative care without an end to 365 days from their start (`exceptOpenOlderThan`); the rule then fires, and shows the record as contradicting. An end that 0.4.0 took from `lastUpdated` equals the time in its revision, so `overlapping` recognizes it without another import. The checker's model follows. No bundle of engine version 4 calls `overlapping`.

**Cost and stored data.** The row of `rule-cases.csv` with an open encounter of 120 days now needs `ongoing`; without it the rule alerts, as in 0.4.0. The two rows with an open Z51.5 of 400 days now have an end in the future. Open bleeds and dialysis still count at any age. The HL7 reader ends no condition, so it substitutes no end.

**Test.** `rule-cases.csv`, `FhirReaderTest#marksTheEndOfAConditionThatIsOnlyItsLastUpdate`.
