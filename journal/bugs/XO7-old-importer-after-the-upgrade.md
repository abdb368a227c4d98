# XO7: Rows that an old importer sent after the nodes' upgrade contradicted their re-import

**Who found it:** a model tester.

**How it showed:** 344 of 3,875 sample records were effective twice, without an item.

**Cause:** A partial reading was replaced only if it was stored before the nodes' upgrade, but importers are upgraded later.

**Fix:** On a cluster that an earlier release has run, any stored fact may be such a reading. A mark on new rows was rejected, because facts do not keep their filing.

**Test:** `TextsAfterUpgradeTest`.

**Cost:** On such a cluster every source's imports read their records' revisions, and a fuller text with the same revision replaces a part of itself instead of contradicting it.
