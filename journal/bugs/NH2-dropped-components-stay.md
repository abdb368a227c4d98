# NH2: An Observation kept the components that it had lost

**Who found it:** a model tester, as a lead; a model repeated it on a cluster.

**How it showed:** An eGFR component stayed effective after a version without components.

**Cause:** The prefix retraction was sent only with a version that had components and a `meta`.

**Fix:** It is also sent with a dated version that has neither components nor a value, or whose `versionId` is above 1. [NH3](NH3-single-value-keeps-components.md) remains.

**Cost:** One more row for each such version. They count towards a chart's limit until they are [archived](WH1-versioned-readings-fill-a-chart.md).

**Test:** `FhirElementsTest#aLaterVersionRetractsEarlierComponents`, seen to fail.
