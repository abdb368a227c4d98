# FEED8, FEED9: A later FHIR version lost to an earlier one without a dispute

**Who found it:** a model tester.

**How it showed:** An undated order that went from active to stopped to active stayed stopped (FEED8). A later export's correction or deletion lost to the earlier export (FEED9).

**Cause:** Equal content counted as a resend before the exports' times were read. Those times ordered only equal or incomparable revisions, were not compared with `issued`, and a deletion passed its own time as its export's.

**Fix:** Exports order all undated versions, and dispute any time that contradicts them. Without exports, an undated version after a stop, a refutation or a retraction is disputed unless a later row of its batch follows it. A deletion with its own time in an export is a dated version.

**Test:** `ExportOrderTest`, `WithdrawalPropertiesTest`, and `RecordHistoriesTest` with `withdrawal-histories.txt`. Two older tests expected the order to stay stopped without an item, and now expect the dispute.

**Stored by 0.4.0:** A dropped repeat left no trace. Importing the files or exports again corrects or disputes it (`WithdrawalAfterUpgradeTest`). At first it did not, because the requests had the idempotency keys of 0.4.0's; the keys now depend on the release.
