# OA8: An ignored test hid a drug with the same number

**Who found it.** A model tester of 0.4.0.

**How it showed.** With the local test 1001 ignored, the local drug 1001 left `metformin-renal` clear.

**Cause.** A mapping applied to every type of fact.

**Fix.** A mapping may have a `factType`. An `ignore` without one gets the types under which the report lists the code, and keeps them when the map is sent again.

**Cost and stored data.** One optional field in the stored map and the API. An `ignore` of 0.4.0, or of a code that was never reported, still covers every type until it is given a `factType`.

**Test.** `TerminologyScenarioTest#anIgnoredTestHidesNoDrugWithItsNumber`.
