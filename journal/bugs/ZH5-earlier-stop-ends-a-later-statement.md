# ZH5: An earlier "not taking" ended a later "taking"

**Who found it:** a model tester, in the fix of [TAB7](TAB7-own-stop-only-contradicts.md).

**How it showed:** A clinician recorded "not taking", and then "taking" with today's date or with a start 30 days ago. `drug-allergy` was clear.

**Cause:** `AuthorStops` ordered the two by their starts alone.

**Fix:** A stop must also have been recorded later: by sequence on one device, and otherwise by `occurredAt`.

**Cost:** None known.

**Test:** `code-cases.csv`, seen failing. The tester's script passes.
