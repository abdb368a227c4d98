# Medications exhausted the importer's heap

**Who found it:** a model tester.

**How it showed:** 600,000 Medication resources ended in `OutOfMemoryError`.

**Cause:** Each was kept as a JSON tree.

**Fix:** The targets are in a temporary H2 MVStore file. It costs a dependency and disk space during the import.

**Test:** None in the suite; only the tester's script has this size.
