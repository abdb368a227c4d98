# WH1: Readings with a versionId filled a chart

**Who found it:** a model tester, on a cluster. It was a regression of [NH2](NH2-dropped-components-stay.md).

**How it showed:** Of 110,000 FHIR heart rates with `versionId` 2, the chart took 90,336 and refused the rest. With `versionId` 1 it took all.

**Cause:** Each such reading sends a prefix retraction of its components, and `ArchivePolicy` archived none that covers no record.

**Fix:** From engine version 5, that retraction is archived with its reading.

**Cost:** Until it is archived, such a reading counts twice towards the chart's limit.

**Test:** `ArchivePolicyTest`, whose case for engine 4 shows the earlier selection. The tester's script was seen to fail.
