# X5: `versionId` was compared with a time

**Who found it:** a model tester.

**How it showed:** A correction without `issued` lost. A claim's version with only a `versionId` kept the lines that it dropped,
and lost those that it added.

**Cause:** Both were one revision number.

**Fix:** The directory keeps the latest counter, and stores a higher one above the highest revision. `GroupVersions` moves the
lines and the prefix retraction of a version together. A claims source now has such an entry for each FHIR or HL7 row, by patient,
and reads the chart for a repeated row, or for every such row after an upgrade.

**Test:** `RecordHistoriesTest`, "versionId orders versions whose times are missing or equal", also in a claims source;
`VersionOrderTest`. The first form of the fix for claims answered 500 to a repeated resource, which `TwoUpgradesImportTest`
showed.
