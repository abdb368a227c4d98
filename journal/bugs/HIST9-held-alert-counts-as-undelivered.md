# HIST9: A held alert counted as undelivered

**Who found it:** a model tester.

**How it showed:** Two late attempts of one sync wrote four records, and the tablet's listing of the package came after them.

**Cause:** Each package was sought only in the four syncs after its own.

**Fix:** Late attempts issue packages too, so the syncs after any package of a version are now searched for all of its packages.

**Test:** `RepeatedSyncTest.lateAttemptsDoNotHideTheDeliveryOfAnAlert`.
