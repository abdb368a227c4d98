# A resumed import forgot its watermark and exit status

**Who found it:** a model tester.

**How it showed:** It exited with 0 although a skipped record was quarantined, and ignored a skipped `ZWM`.

**Cause:** The checkpoint was only a count of records.

**Fix:** It also has the watermark and the quarantine count.

**Test:** `RepeatedImportTest.aResumedImportKeepsItsWatermarkExitStatusAndMapping`.
