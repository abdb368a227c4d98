# NH3: A single value without a versionId keeps earlier components

**Who found it:** a model, while fixing NH2, on a cluster.

**How it showed:** An Observation with a value and a component is followed by a `final` version with only the value and no numeric `versionId`. The component stays effective, without a flag. So does one that a `final` version without `meta`, ordered only by `issued`, omits from its components.

**Cause:** The reader cannot tell that version from the ordinary result that never had components, and sends no prefix retraction for it.

**Fix:** `OmittedComponents` derives the prefix retraction when a dated Observation has two versions and the directory has components under its id, in both orders of arrival. Sending one with every result was rejected, because each would count twice towards a chart's limit. Sending one with every panel that has `issued` failed `SampleFilesTest`.

**Cost:** One more read of the directory for a result's second version. A claims source has no such directory entries, and a posted or renumbered version is not compared.

**Still open:** A model tester saw an omitted component stay without an item, as in 0.4.0, if nothing orders the two versions or the source is of kind `claims`. No further fix was tried.

**Test:** `fhir-histories.txt`. Its cases were seen to fail on a node before the fix. `OpenRecordIssuesTest` has the open part.
