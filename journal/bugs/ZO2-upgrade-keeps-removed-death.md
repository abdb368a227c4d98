# ZO2: The upgrade kept a removed death that its source had reversed and repeated

**Who found it:** a model tester.

**How it showed:** Under 0.4.0 a source reported a death, a steward removed it, and the source reversed and repeated it. After the upgrade the member was deceased without an item, so every rule was off.

**Cause:** The check took any report that stood again for one that a steward had confirmed.

**Fix:** That holds only if the source has reported the same date ever since the removal. Otherwise the death is disputed.

**Cost:** None known.

**Test:** `EarlierIdentitiesTest.aRemovedDeathThatItsSourceReversedAndRepeatedIsDisputed`, which failed without the fix.
