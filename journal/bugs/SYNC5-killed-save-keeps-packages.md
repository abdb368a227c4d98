# SYNC5: A killed save kept the packages past a revocation

**Who found it:** a model tester.

**How it showed:** The temporary file of a killed save stayed in the Java tablet's directory, with every package.

**Cause:** Only the writing process deleted it.

**Fix:** `FileTabletStorage` deletes temporary files at each load and save, under the directory's lock.

**Test:** `TabletTest.aKilledSaveLeavesNoFileAfterTheNextLoad`.
