# VI3: A FHIR Patient that omits its number quarantines its results

**Who found it:** a model tester, on a build before 0.5.0. Release 0.4.0 does not have it.

**How it showed:** A patient was linked automatically by its Social Security number. A Bundle then had the same Patient without that number, and an eGFR of 24. Both were quarantined, so the
member was `cannotAssess` and had no critical alert. A death in such a Patient is quarantined too.

**Cause:** Since MATCH17's fix, `PatientResources` takes every Patient that is not `SUBSETTED` for a removal of the numbers that it omits, and `DoubtedLinks.checkStatement` refuses it.

**Fix:** Only a Patient with `meta.lastUpdated` or `meta.versionId` is a version that can remove a number. Whether it stood in a Bundle with results would be a better test, but a quarantined
record is replayed without its Bundle. So an unversioned Patient keeps an omitted number, as in 0.4.0.

**Test:** `CurrentDemographicsTest.aPatientWithoutVersionMetadataRemovesNoNumber`.
