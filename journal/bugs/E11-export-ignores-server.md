# Bulk Data ignored a resource's server

**Who found it:** a model tester.

**How it showed:** One server's export deleted another's result.

**Cause:** Only `fullUrl` gave a namespace, and a deletion fell back on any record.

**Fix:** The request's URL, the manifest and `--fhir-base` give one too. A deletion is `strict`; if only another server has the record, an item opens, since they may be one server.

**Test:** `FhirReferenceTest.anExportAffectsOnlyItsOwnServersResources`.
