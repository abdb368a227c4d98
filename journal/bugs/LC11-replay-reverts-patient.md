# A replayed Patient undid the reversal of a death

**Who found it:** a model tester.

**How it showed:** The member was deceased and had no alerts, without an item.

**Cause:** The fix of TA12 marks observations, but not statements about patients.

**Fix:** As for LC7.

**Test:** `ReplayOrderTest.aReversedDeathIsNotSetAgain`.
