# LF7: A repeated import changed a reissued order

**Who found it:** a model tester.

**How it showed:** After NW, CA, NW and XO under one number, importing the file again gave the order the start of the cancelled one, and its recommendation a new version.

**Cause:** Every older version that arrived completed the latest change, also a redelivery and a version of an earlier order.

**Fix:** Neither does now. A redelivery still completes a record that an earlier release stored.

**Test:** `RecordHistoriesTest`, the cases with "does not inherit".
