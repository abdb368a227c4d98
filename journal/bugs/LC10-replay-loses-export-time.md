# The replay of an earlier export's stop ended a later order

**Who found it:** a model tester.

**How it showed:** The order that the second export had as active was stopped, without an item.

**Cause:** An item keeps no export time, and a final status has no tie.

**Fix:** As for LC7.

**Test:** `ReplayOrderTest.anUndatedStopDoesNotEndTheOrderThatFollowedIt`.
