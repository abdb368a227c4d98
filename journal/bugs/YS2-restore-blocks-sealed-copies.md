# YS2: After a restore, the sealed copies of a lost key could not be relayed

**Who found it:** a model tester. Release 0.4.0 has no [sealed copies](RD3-damaged-file-loses-actions.md).

**How it showed:** A restore lost an acknowledged action of a Java tablet, and the tablet lost its storage key. Each `relayActions` of its sealed copies failed with "lacks an author's key", so no unsent action arrived.

**Cause:** The relay fills a `sequenceGap` with placeholders, and the sealed copies have no key with which to seal one.

**Fix:** The relay renumbers sealed copies to follow the cluster's cursor.

**Cost:** The acknowledged actions that the restore lost stay lost, without a placeholder. An unsent retraction that names one of them by `recordId` can then name a renumbered finding with the same code. It cites a lost package, so it goes to review.

**Test:** `RelayBatchTest.sealedCopiesCloseTheGapThatARestoreLeft`.
