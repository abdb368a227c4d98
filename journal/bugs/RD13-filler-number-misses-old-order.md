# RD13: A change with only ORC-3 missed an order of an early release

**Who found it:** a model tester.

**How it showed:** After an upgrade, a cancellation with only the filler's number left an order of 0.2.0 effective, without an item.

**Cause:** Releases before 0.3.0 did not store that number.

**Fix:** A change whose filler's number no order has disputes the patient's current orders that were stored without one: those of its drug, or all if it names none or may change it.

**Test:** `UpgradedOrderTest`.

**Open:** A stopped course that 0.3.0 had replaced by a new order with its number stays missing. It has ended, and no fix was tried.

`UndetectedEarlierDataTest` shows, as a known issue, what the upgrade can neither correct nor flag.
