# SYNC15: No signal after a cut download

**Who found it:** a model tester.

**How it showed:** The link failed before the package with a critical alert, and `awaitNews` then returned false.

**Cause:** It polled from the time of the reply's head.

**Fix:** The Java tablet stores the time of its last complete download, and polls from that. The tablet app repeats a failed sync by itself.

**Test:** `TabletTest.newsThatATruncatedDownloadLacksIsReportedAgain`.
