# V4: A future `lastUpdated` blocked corrections

**Who found it:** a model tester.

**How it showed:** A potassium corrected to 6.8 stayed 4.2.

**Cause:** The revision came from an unchecked time.

**Fix:** Such a resource is quarantined. A future revision that is already stored keeps winning, and a correction that loses to it
is quarantined. A time less than a day ahead still orders versions.

**Test:** `RecordHistoriesTest`, "an update time in the future does not outrank a correction". The stored future revision has no test.

**In 0.4.0:** the remainder is fixed by the [withdrawal policy](../withdrawal-policy.md). Test: `UnorderedVersionTest`.
