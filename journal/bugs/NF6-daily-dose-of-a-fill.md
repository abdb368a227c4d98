# NF6: A fill of 90 days counted 30

**Who found it:** A model tester left it as a lead, and a model fixer repeated it.

**How it showed:** 180 tablets at 2 a day had no supply if the dose was in RXE-19, or in RXD-12 with the unit `tablets` beside `TAB`.

**Cause:** RXE-19 was not read, and units were compared as texts.

**Fix:** `DailyDoses` knows the common spellings. RXE-19 counts last, and only for the dispensed product. Importing a stored fill again completes it.

**Cost:** None known.

**Test:** `withdrawal-histories.txt` and `PartialReadingsTest#completesTheSupplyOfAFill`, seen to fail.
