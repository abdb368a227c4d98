# A reference was resolved in another bundle (also L17)

**Who found it:** a model tester.

**How it showed:** A potassium result joined another patient, and metformin was stored as amlodipine.

**Cause:** One map held all URLs of an import, without their server, and the last entry won.

**Fix:** Targets are kept per bundle, file, export and import, with their server. The narrowest scope decides; two different targets quarantine the record.

**Test:** `FhirReferenceTest.aReferenceResolvesInItsOwnBundle`, `aReferenceWithTwoTargetsIsQuarantined`.
