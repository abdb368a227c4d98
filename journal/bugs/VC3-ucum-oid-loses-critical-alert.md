# VC3: UCUM's OID turns a critical potassium into an unknown one

**Who found it.** A model tester of the chart's fixes, on a node. It is a regression against 0.4.0.

**How it showed.** A potassium of 6.8 had the code `mmol/L`, the unit text "millimole per liter" and the system `urn:oid:2.16.840.1.113883.6.8` or `https://unitsofmeasure.org`. 0.4.0 gave a critical alert. Now there is none, and the rule is `cannotAssess`.

**Cause.** `ValueTexts.findUnit` knows UCUM only by `http://unitsofmeasure.org`, and otherwise prefers the text to the code.

**Fix.** Open. Suggested: Accept the OID and `https`, or prefer the text only to a numeric code.

**Test.** Known issue: `FhirReaderTest#readsTheUnitCodeUnderTheOidOfUcum`.
