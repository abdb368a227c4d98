# A replayed resource replaced another server's

**Who found it:** a model tester.

**How it showed:** Replaying one server's Observation/1001 removed the other's.

**Cause:** The item did not keep the `fullUrl`.

**Fix:** An item has a `namespace`. Putting it in the content would have changed the ids and reopened resolved items. Earlier items need `--fhir-base`.

**Test:** `QuarantineItemTest.aReplayedResourceKeepsItsServer`.
