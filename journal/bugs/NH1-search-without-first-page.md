# NH1: A search without its first page set the watermark

**Who found it:** a model tester, as a lead; a model repeated it on a cluster.

**How it showed:** Pages 2 and 3 of a FHIR search made their source current, so the results of page 1 read as absent.

**Cause:** `Downloads` followed only `next` links.

**Fix:** Each page with a `previous` link needs a `next` link of its own in the import.

**Cost:** None known. A later page without a `previous` link still looks like a first one.

**Test:** `FhirElementsTest#aSearchNeedsItsFirstPage`, seen to fail.
