# XW2: A completed order without a time was negated

**Who found it:** a model tester.

**How it showed:** A completed metformin order of two days ago, with a supply of 90 days and no `lastUpdated`, raised no alert and showed as "Do not give".

**Cause:** An order that had ended at an unknown time was negated.

**Fix:** Its completion cannot precede its start, so it lasts one supply from then.

**Test:** `RecordHistoriesTest` with `withdrawal-histories.txt`. `TextsAfterUpgradeTest` covers the re-import.

**Stored by 0.4.0:** It equals a stopped order. Importing it again replaces it.
