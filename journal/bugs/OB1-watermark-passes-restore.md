# A watermark passed the facts that a restore had lost

**Who found it:** a model tester.

**How it showed:** After the next heartbeat or daily import, a member without the lost result read as clear.

**Cause:** A sender does not know of the restore, and the cluster accepted its next watermark. A first fix in the connectors missed HTTP feeds and sources that the backup lacks.

**Fix:** The entry that records the restore opens a quarantine item for every source, which holds its watermark. Each source that is first registered later gets one too: the backup has no trace of a lost source, and a scheduled `import --kind` registers it again by itself, possibly months later. The connectors' own items and the exception for Bulk Data exports are gone; an old export would have released the hold too early. It costs one resolution per source and restore, also if nothing was lost or the source is new.

**Test:** `RestoredClientTest.aWatermarkIsHeldUntilTheLostFactsAreResent`, `anHttpFeedsWatermarkDoesNotPassTheLostFacts` and `theWatermarkOfASourceThatTheBackupLacksIsHeld`.
