# A quarantined correction did not flag the patient who still had the result

**Who found it:** a model tester, as a lead from the code.

**How it showed:** An unreadable correction moved a result from A to B. Only B was flagged, and A kept another person's result.

**Cause:** An item named only the patients in its own content.

**Fix:** An item also names the records that it may correct, and the ledger adds their patients, at one lookup each. This covers FHIR resources, corrected HL7 results and every row that can move its record, if the record's id is readable. A claims source uses the entries that follow a claim to another patient. A number that several patients' reports or claims share is ignored.

A first fix named only four records. The limit is now 10,000 per item and 40,000 per batch, which is the earlier bound on a batch's lookups. An item that reaches it, or would add over 16 patients, holds the watermark.

**Test:** `QuarantineItemTest.aCorrectionOfThePatientNamesTheEarlierPatientToo`, `aCorrectionOfManyRecordsFlagsTheEarlierPatients`, `aCorrectionInAClaimsSourceNamesTheEarlierPatientToo`, `anAdjustedClaimOfSeveralLinesNamesTheEarlierPatientToo` and `aCorrectedFhirClaimNamesTheEarlierPatientToo`.
