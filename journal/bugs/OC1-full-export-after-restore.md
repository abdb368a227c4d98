# A full export passed a deletion that a restore had lost

**Who found it:** a model tester.

**How it showed:** After the restore and a full Bulk Data export, a deleted result hid a critical alert, with no flag.

**Cause:** A manifest's watermark was exempt from the hold of OB1, although a full export has no deletions.

**Fix:** The fix of OB1 has no exemption.

**Test:** `RestoredClientTest.aFullExportDoesNotReleaseTheWatermark`.
