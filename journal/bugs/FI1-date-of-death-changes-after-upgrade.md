# FI1: An unrelated edit changed a date of death after the upgrade

**Who found it:** a model tester, on a build before 0.5.0.

**How it showed:** In 2 or 3 of 150 merged pairs with two dates, the survivor got the other date at its first write after the upgrade.

**Cause:** 0.4.0 kept the survivor's date in a merge. `FamilyDeaths` ranks a steward's date for the merged member above the survivor's report, and applied that to the inferred statements.

**Fix:** If the inferred statements give another date, the stored one is retained. It outranks the statements before it, until its own ends or a steward states another.

**Test:** `EarlierIdentitiesTest.theSurvivorKeepsItsDateUntilAStewardStatesAnother`.
