# SL6: A restore left the sources' mappings behind

**Who found it.** A model tester, as a lead.

**How it showed.** The new directory had no `mappings/`, so an import would use the built-in mapping.

**Cause.** `--definition` carried over only that file's settings.

**Fix.** The restore copies the `mappings/` beside it and the records in `imports/` of each file's mapping version, and keeps any file that the new directory already has.

**Test.** `RestoreTest.mappingsBesideTheDefinitionAreKept`.
