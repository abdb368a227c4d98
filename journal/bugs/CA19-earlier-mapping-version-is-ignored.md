# CA19: A claim imported under an earlier mapping version has no effect

**Who found it:** a model tester, on 0.4.0.

**How it showed:** A claim was imported with mapping `version: 2`, and its later version with a copy that said 1. The import exited with 0 and opened no item, and the added allergy raised no alert.

**Cause:** `Mapping.getRevisionOffset` ranks all of version 2 above version 1, and `MappingHistory` checks only files that the same machine has imported.

**Fix:** Open. Keep each source's highest mapping version in the ledger.

**Test:** None yet.
