# CI3: `DamagedFileTest` damaged a segment that did not exist

**Who found it:** CI, once, at a load average above 100.

**How it showed:** The set-up found no open segment on a voter that it had just crashed.

**Cause:** The test waited only for a majority. That this voter had not yet received an entry is inferred; its directory was not kept.

**Fix:** Three set-ups wait until every voter has an open segment. Their faults and assertions are unchanged.

**Cost:** None.

**Test:** `DamagedFileTest`.
