# R12: A stated duration was ignored

**Who found it:** a model tester.

**How it showed:** `12^wk` gave no supply, and a five-day order never ended.

**Cause:** Only days were read, and only for fills.

**Fix:** `Course` reads every time unit for orders, statements and fills, and quarantines an unknown one.

**Test:** `RecordHistoriesTest`, the cases on durations.
