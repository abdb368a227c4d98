# R13: A FHIR status and its dates were not read together

**Who found it:** a model tester.

**How it showed:** A completed prescription ended at once, a partial fill was dropped, and a finished stay stayed open.

**Cause:** Each status had one effect, whatever the dates said.

**Fix:** A completed request keeps its stated end, or ends one supply later. A fill that was handed over counts. A finished
inpatient stay needs an end or a length; `lastUpdated` was rejected as its end, since a migration changes it.

**Test:** `RecordHistoriesTest`, the completed request, the partial fill and the finished stay.
