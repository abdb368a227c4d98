# NU2: A steady feed postponed the upgrade's checks for ever

**Who found it:** a model reviewer, as a lead.

**How it showed:** With a new patient before each step of the matcher, the checks of earlier deaths and links never began. It was shown in process only.

**Cause:** `IndexBuilder` ran a check only while the matcher had no task.

**Fix:** A check waits only for the tasks that were queued up to the previous one.

**Cost:** During the upgrade, new patients wait for one check of 500 members at a time.

**Test:** `UpgradeStepsTest.theChecksEndAlthoughTheMatcherAlwaysHasATask`, which failed without the fix.
