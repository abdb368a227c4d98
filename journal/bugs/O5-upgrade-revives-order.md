# O5: The upgrade revived stopped orders

**Who found it:** a model tester.

**How it showed:** A repeated `active` version outranked `stopped`.

**Cause:** 0.1.0 stored final statuses in the range that 0.2.0 orders by arrival.

**Fix:** A repeat does not follow a negation or retraction of 0.1.0, and new content is quarantined. 0.1.0 stored a hold exactly
like a stop, see [OB16](OB16-resumed-order-stays-on-hold.md).

**Test:** `ImportUpgradeTest`, on data that the unchanged releases wrote: the undated stop.
