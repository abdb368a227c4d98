# HA10: A claim's prefix missed its namespaced lines

**Who found it:** a model tester.

**How it showed:** A dropped hospice line stayed if another server used the id.

**Cause:** Lines had no group, so each id got its namespace separately.

**Fix:** Lines name their claim as `groupPrefix`.

**Test:** `RecordFilingTest.aLineThatAClaimDropsIsWithdrawnAlthoughAnotherServerUsesItsId`.
