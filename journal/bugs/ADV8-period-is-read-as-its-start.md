# ADV8, ADV5, ADV14: Rules read a period as its start

**Who found it.** A model tester of 0.4.0.

**How it showed.** A resolved bleed of three weeks ago did not raise the severity, a hospice stay of 120 days excluded nothing, and a stopped fill counted as taken.

**Cause.** `within` tests only a start, `diagnoses` needs an active condition, and a fill ended only with its supply.

**Fix.** The new function `overlapping` tests the whole period, for bleeds, dialysis, hospice and palliative care. The FHIR reader keeps a procedure's end. A stop ends a fill. The checker's model follows.

**Cost and stored data.** `anticoagulant-nsaid`, `opioid-benzodiazepine`, `fall-risk-medication` and `statin-gap` have new versions, so their recommendations start open again. So do `inr-overdue` and `refill-gap`, which omitted a long inpatient stay from their contradicting evidence.

**Test.** `rule-cases.csv`, `FhirReaderTest#readsThePeriodOfAProcedure`.
