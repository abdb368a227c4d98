# RL1: a locked tablet's upload confirmed a recall

**Symptom:** After a split, a locked tablet uploaded a sealed action. The trace then showed its package as recalled and confirmed, although that reply carries no recall
and the tablet still had the package. The device's page listed no held member.

**Cause:** The upload is committed as a sync without held packages, and both reads took that for the tablet's statement that it holds none.

**Fix:** The sync's record says that it was relayed, and the reads of what a device holds skip such records.

**Test:** `TabletHandoverTest.aLockedTabletsUploadConfirmsNoRecallAndReleasesNoPackage`.
