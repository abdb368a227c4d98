# XW3: Refills counted only as digits in RXE-12

**Who found it:** a model tester.

**How it showed:** An order with refills in RXO-13 or RXE-16, or as `PRN` or `5.0`, ended after its first fill.

**Cause:** Any other form was read as no refills.

**Fix:** `Refills` reads the three fields as numbers. With `PRN`, a duration ends no order. Other text is quarantined, except in a stop or cancellation.

**Test:** `RecordHistoriesTest` with `withdrawal-histories.txt`.

**Stored by 0.4.0:** It kept only the end. Importing the order again replaces it.
