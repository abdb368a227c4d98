# R16: An unlisted order control code meant active

**Who found it:** a model tester.

**How it showed:** A denied refill revived an order, and a completed one never ended.

**Cause:** Only the ending codes were listed.

**Fix:** `OrderControl` classifies table 0119, as published at terminology.hl7.org, and the order statuses. Other codes, and `UA`,
`UX`, `DE` and `PR`, are quarantined, as are unknown action codes.

**Test:** `RecordHistoriesTest`, the denied refill, the completed order and the unknown codes.
