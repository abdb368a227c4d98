# V9: A procedure on hold counted as done

**Who found it:** a model tester.

**How it showed:** It closed `discharge-reconciliation`.

**Cause:** Unlisted statuses meant completed.

**Fix:** `on-hold` is negated like `stopped`, and `unknown` is quarantined.

**Test:** `RecordHistoriesTest`, "a procedure on hold is not done".
