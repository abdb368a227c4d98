# R21: A repeated denial retracts the paid claim after an upgrade

**Who found it:** a model, as a lead.

**How it showed:** An earlier release read an undated FHIR denial as a fill. Repeated after the paid claim, the denial retracted it.

**Cause:** The denial is now read as a retraction, so it does not count as a repeat, and undated versions are ordered by arrival.

**Fix:** **Open.** Repeat the old files before importing new ones.

**Test:** Expected to fail: `TwoUpgradesImportTest.aRepeatedDenialKeepsThePaidClaim`.
