# REP11, REP12: A former name or Medicare number was read as the current one

**Who found it:** a model tester, from public reports.

**How it showed:** A Patient that listed the former value first was not matched, and a potassium of 6.8 read as clear.

**Cause:** The readers took the first name and the first number of a type.

**Fix:** The FHIR and HL7 readers order them by use and end, and send the others as `aliases`, which become hints. A member who has only the former value is
flagged, not linked. Patients that 0.4.0 read wrongly are corrected when they are imported again.

**Test:** `CurrentDemographicsTest`, `UnlinkedFactsTest`.
