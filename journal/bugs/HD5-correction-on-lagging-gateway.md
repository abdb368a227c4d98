# A quarantined correction missed the record's patient on a lagging gateway

**Who found it:** a model tester.

**How it showed:** With a follower paused for 30 ms, 15 of 20 items did not name the patient of an acknowledged record.

**Cause:** The fix of LA19 read the record's entry without claiming it.

**Fix:** The item's entry claims the records that it reads, so it is planned again if one has changed.

**Test:** `PatientRaceTest.aQuarantinedCorrectionNamesThePatientOfARecordThatItsSnapshotLacks`.
