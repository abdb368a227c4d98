# NH3: A single value without a versionId keeps earlier components

**Who found it:** a model, while fixing NH2, on a cluster.

**How it showed:** An Observation with a value and a component is followed by a `final` version with only the value and no numeric `versionId`. The component stays effective, without a flag. So does one that a `final` version without `meta`, ordered only by `issued`, omits from its components.

**Cause:** The reader cannot tell that version from the ordinary result that never had components, and sends no prefix retraction for it.

**Fix:** None yet. Sending one with every result was rejected on reading `ArchivePolicy`, which then archived no prefix retraction without records. Since [WH1](WH1-versioned-readings-fill-a-chart.md) it does, but every result would still count twice. Sending one with every panel that has `issued` failed `SampleFilesTest`: ordinary panels got a second row. Untried: the ledger derives the retraction when the directory has a group under the record's id, in both orders of arrival.

**Cost:** None.

**Test:** `OpenRecordIssuesTest#aSingleValueWithoutAVersionIdWithdrawsEarlierComponents`, a known issue.
