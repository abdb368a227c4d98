# A claims import lost rebilled fills

**Who found it:** a model tester.

**How it showed:** Of 400 same-day rebills in one file, 24 to 41 vanished, with exit status 0.

**Cause:** Batches of a claims source never waited for each other, although arrival breaks their ties.

**Fix:** Batches commit in input order if they share a record or group, or both have ties or quarantine items. It costs the parallelism of such batches; this was not measured.

**Test:** `RepeatedImportTest.aClaimsRebillFollowsItsReversalInAnEarlierBatch`.
