# A resumed import forgot what it skipped

**Who found it:** a model tester.

**How it showed:** It dropped a rebill's item, its `ZWM` and its exit status.

**Cause:** Skipped records were not translated, and the checkpoint was one number.

**Fix:** They are translated again, which costs their CPU time. The checkpoint has the watermark, the quarantine count and a checksum.

**Test:** `RepeatedImportTest.aResumedImportKeepsItsWatermarkExitStatusAndMapping`; the rebill only in the tester's script.
