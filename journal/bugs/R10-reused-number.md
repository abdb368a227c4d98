# R10: A reused number was taken for a correction

**Who found it:** a model tester.

**How it showed:** A reused accession number or posted id removed another patient's result, and a standing order kept one weight.

**Cause:** The ledger did not learn whether a row was marked as a correction.

**Fix:** Rows state their role and time in `instance`. An original of another patient, or more than 14 hours away, is another
record. A number can have 4,000 instances; further rows are quarantined. A final that changes its collection time by more than
that, without being marked as corrected, now stands beside the first.

**Test:** `RecordHistoriesTest`, the cases on reused numbers, standing orders and posted resources.

**In 0.4.0:** the remainder is fixed by the [withdrawal policy](../withdrawal-policy.md). Test: `UnorderedVersionTest`.
