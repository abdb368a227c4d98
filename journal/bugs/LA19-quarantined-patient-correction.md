# A quarantined correction did not flag the patient who still had the result

**Who found it:** a model tester, as a lead from the code.

**How it showed:** An unreadable correction moved a result from A to B. Only B was flagged, and A kept another person's result.

**Cause:** An item named only the patients in its own content.

**Fix:** An item also names up to four records that it may correct, and the ledger adds their patients, at one lookup each. This covers FHIR resources, corrected HL7 results and every row that can move its record, if the record's id is readable. A claims source uses the entries that follow a claim to another patient. A number that several patients' reports or claims share is ignored.

**Test:** `QuarantineItemTest.aCorrectionOfThePatientNamesTheEarlierPatientToo`, `aCorrectionInAClaimsSourceNamesTheEarlierPatientToo`, `anAdjustedClaimOfSeveralLinesNamesTheEarlierPatientToo` and `aCorrectedFhirClaimNamesTheEarlierPatientToo`.
