# A listener's spooled messages were never saved

**Who found it:** a model tester.

**How it showed:** After a restart, a heartbeat passed a result that was still on disk.

**Cause:** A second listener of a source had its own spool, and the default directory was named after the first URL.

**Fix:** The listeners of a source share one spool, under a file lock. By default, a link named after the CA certificate leads every URL to it; unless `--ca-file` is exactly one cluster's generated authority, only the URL identifies a cluster. A first version also linked bundles, which mixed two clusters' messages. It costs two directory listings per message, and a listener that is paused during a commit delays the others.

**Test:** `MllpDeliveryTest.aWatermarkFollowsTheUnsavedMessagesOfAnotherListener`, `SourceOptionsTest`.

Expected to fail: `SourceOptionsTest#theDefaultSpoolFollowsTheClusterToAnotherUrlWithACaBundle`.
