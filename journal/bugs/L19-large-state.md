# A large state could not be loaded

**Who found it:** a model tester.

**How it showed:** The tablet threw at its start.

**Cause:** Jackson's limit for a string.

**Fix:** The client has none.

**Test:** `TabletTest.aLargeStateKeepsItsActions`; on a real node, `RestoredClientTest.theLargestDownloadKeepsADecisionAcrossARestart`.
