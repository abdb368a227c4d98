# A repeated import left an earlier release's claim with both patients

**Who found it:** a model tester.

**How it showed:** Release 0.2.0 stored version 1 for one patient and version 2 for another. The repeat only disputed them, and the second patient's cancellation closed that item.

**Cause:** The stored version 2 has no `versionId`, so the repeat of version 1 took it for a separate claim.

**Fix:** A stored version gets the mark of its repeat in the same batch. If version 1 is repeated in an earlier batch, both patients are flagged, as for any unmarked version, until either has a retraction. Inferring the mark from the revision was rejected, because it could withdraw another server's equal claim.

**Test:** `ClaimAfterUpgradeTest`.
