# NW2: The tablet app kept a merged member's package that a restore lost

**Who found it:** a model tester, by reading the code.

**How it showed:** A restore lost a merge. The locked app still showed the combined chart at an offline unlock. The Java tablet deletes it.

**Cause:** The app took every `packageLost` as harmless, and the cluster sent a locked tablet that recall only for a cited package. The second cause showed only when the first fix was tried on a node.

**Fix:** The cluster also reports held packages. The app deletes such a package if its identity version is above 1, and shows a recall that names the restore.

**Cost:** A member whose earlier merge survived the restore also lacks a package until the next download.

**Test:** `recalls.test.ts`, seen failing, and `RestoredStateTest.anUploadWithoutClinicianNoticesReportsAHeldPackageThatARestoreLost`. The missing recall was seen in Chromium.
