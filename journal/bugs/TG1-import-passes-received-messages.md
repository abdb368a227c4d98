# An import's watermark passed messages in a listener's socket

**Who found it:** a model tester.

**How it showed:** Of 5,000 results without acknowledgements, 3,862 were unsaved when the import set its watermark.

**Cause:** The [wait for the spool](import-watermark-passes-spool.md) listed it once, while the listener was still spooling.

**Fix:** The import waits until the spool is empty. While a sender is faster than the cluster, it keeps waiting. It cannot see the sockets, so it relies on spooling being faster than committing.

**Test:** `MllpDeliveryTest.anImportWaitsForFramesThatAreSpooledDuringItsWait`.

**Since 0.4.0:** fixed, and the tests replaced, as [listener-sessions](../listener-sessions.md) describes.
