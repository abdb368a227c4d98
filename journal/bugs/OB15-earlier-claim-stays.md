# OB15: A claim of an earlier release stays with its first patient

**Who found it:** a model tester, while checking the fixes.

**How it showed:** Its adjustment for another patient left it with both, without a flag.

**Cause:** Earlier releases kept no directory of claims.

**Fix:** Before the first row that may correct a claim of an upgraded source, the gateway reads that source's charts once and indexes their
claim ids (`EarlierClaims`). The index is written through the log with a cursor, so an interrupted request resumes. Meanwhile other such
batches of the source get 503. The stored claim's FHIR server is unknown, so a named server's first version is compared with it only if their content is equal.

**Test:** `TwoUpgradesImportTest`, the three cases of a stored claim.
