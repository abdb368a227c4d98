# XW10: Cancelling a panel without a first code withdrew the others

**Who found it:** a model tester.

**How it showed:** With OBR-4 as `^^^MG^Magnesium^L`, a cancelled magnesium retracted the accession's potassium.

**Cause:** Record ids use OBR-4's first component, so both panels had one prefix.

**Fix:** Stored ids must stay, so such results and cancellations state a `groupLabel`. A cancellation spares another label, and disputes a result that has none.

**Test:** `RecordHistoriesTest` with `withdrawal-histories.txt`.

**Stored by 0.4.0:** As for [FEED1](FEED1-cancellation-reaches-other-draws.md).
