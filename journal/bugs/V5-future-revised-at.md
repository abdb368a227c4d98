# V5: A future `revisedAt` blocked corrections

**Who found it:** a model tester.

**How it showed:** As V4, in a delimited file.

**Cause:** As V4.

**Fix:** As V4.

**Test:** `DelimitedValuesTest.aRevisionTimeInTheFutureIsQuarantined`.

**In 0.4.0:** the remainder is fixed by the [withdrawal policy](../withdrawal-policy.md). Test: `UnorderedVersionTest`.
