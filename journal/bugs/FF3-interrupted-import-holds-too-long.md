# FF3: An interrupted import's hold outlasted an import of more files

**Who found it:** a model tester, as a lead.

**How it showed:** After a kill, a job that imports a whole directory never released the watermark.

**Cause:** Only an import of exactly the same files had the same session.

**Fix:** The cluster keeps the files of each session, and an import ends every session whose files it has read.

**Test:** `FailedImportTest`.

**Cost:** Two more log entries for each import.
