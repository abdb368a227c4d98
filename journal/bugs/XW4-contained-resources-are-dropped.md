# XW4: A contained result or condition was dropped without an item

**Who found it:** a model tester.

**How it showed:** A panel's contained potassium and an Encounter's contained diagnosis raised neither an alert nor a flag.

**Cause:** Contained resources were checked only in types that are not read.

**Fix:** The outer resource is loaded, and an item names the contained one. A contained patient, visit, prescription or claim only gives context. Loading it was rejected, because it has no id or version of its own.

**Test:** `RecordHistoriesTest` with `withdrawal-histories.txt`.

**Stored by 0.4.0:** Nothing. Importing the resource again opens the item.
