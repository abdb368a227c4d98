# VC3: UCUM's OID as a quantity's system dropped the unit's code

**Who found it.** A model tester, before release.

**How it showed.** A potassium of 6.8 with the code `mmol/L` and the unit text "millimole per liter" was `cannotAssess` if its system was UCUM's OID or its URL with `https`. Release 0.4.0 gave a critical alert.

**Cause.** The fix for REP7 recognized UCUM only by its canonical URL, and used the unit's text otherwise.

**Fix.** `ValueTexts.findUnit` recognizes UCUM by its name, its OID or its host name.

**Cost and stored data.** None. Release 0.4.0 stored the code.

**Test.** `FhirReaderTest#readsEveryTypeOfValue`.
