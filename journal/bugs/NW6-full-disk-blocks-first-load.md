# NW6: A full disk kept an upgraded Java tablet from opening

**Who found it:** a model tester, by reading the code.

**How it showed:** The first load of an encrypted storage of 0.4.0 threw if `sealed` could not be written, so no package could be read.

**Cause:** Loading wrote that directory.

**Fix:** Loading goes on without it, and the next write creates it or fails.

**Cost:** none known.

**Test:** `RelayBatchTest.aStorageLoadsWhileItsSealedCopiesCannotBeWritten`, seen failing. It blocks the directory with a file; no disk was filled.
