# NK1: `refill-gap` was flagged although every reading of its dates agreed

**Who found it:** a model, comparing the checker's rules with the bundled ones on random charts while examining RD41.

**How it showed:** A fill of `2026` that lasts until a future date, beside a recent fill, gave `cannotAssess`. It also hid certain gaps. Of 60,000 charts of fills, 2,770 had a flag that 4,000 exact readings did not explain.

**Cause:** The coverage was bounded once for a partial start's whole range. A supply that lasts until an end then combined the earliest start with the shortest supply.

**Fix:** From engine version 5, `Coverage` bisects an indeterminate range until two parts disagree or all are certain. 20 of those flags remain, at the limit of four fills and 256 bisections or with a reading that no sample hit. No exact reading contradicted a certain result.

**Cost:** Up to 513 bounds instead of one for an indeterminate coverage. Not timed.

**Test:** `DateSearchTest.aSupplyUntilAnEndIsFlaggedOnlyIfItsStartMatters`, whose first two charts were seen flagged by the earlier code, and `aCoverageIsCertainOnlyIfExactReadingsAgreeWithIt`.
