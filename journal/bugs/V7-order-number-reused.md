# V7: A reused order number removed another patient's order

**Who found it:** a model tester.

**How it showed:** Metformin left the chart of a member with eGFR 24.

**Cause:** A higher revision for another patient was always a correction.

**Fix:** An order or visit moves only with an equal code and start. A cancellation for a member who lacks the record flags the one
who has it.

**Test:** `RecordHistoriesTest`, "an order number that is used for another patient is another order".
