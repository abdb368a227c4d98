# R5: A change of an order moved its start

**Who found it:** a model tester.

**How it showed:** A dose change reset the age of a warfarin order, and a future `XO` or `DC` ended a current order at once.

**Cause:** The time of the change was the fallback for the start, and an ending without a drug was a retraction.

**Fix:** Such rows carry `inherits`, and the gateway completes them from the version before, also when that arrives later. Each
costs a chart read. A future change to another drug is flagged, since one record cannot hold both. An end that the change omits is
not inherited, because a hold also sets one.

**Test:** `RecordHistoriesTest`, "a change keeps the start of its order" and the discontinuation without a drug.
