# A listener's spooled messages were never saved

**Who found it:** a model tester.

**How it showed:** After a restart, a heartbeat passed a result that was still on disk.

**Cause:** A second listener of a source had its own spool, and the default directory was named after the first URL.

**Fix:** The listeners of a source share one spool, under a file lock. By default it is named after the cluster's fingerprint (`GET /v1/fingerprint`). The CA file was tried as the identity, but a bundle serves several clusters; a token changes with a revocation, and a restored copy can share it. It costs two directory listings per message, and a listener that is paused during a commit delays the others.

**Test:** `MllpDeliveryTest.aWatermarkFollowsTheUnsavedMessagesOfAnotherListener`, `SourceOptionsTest`. They fail with a spool per listener and with one named after the URL.
