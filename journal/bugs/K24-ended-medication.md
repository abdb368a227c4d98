# K24: Ended medication counted as taken

**Who found it:** a model tester, from the project's own notes.

**How it showed:** A five-day order alerted after nine years, and a dated stop was no contradicting evidence.

**Cause:** Supply and repeats were not read, and only negated facts contradicted.

**Fix:** An order with a supply and a number of repeats ends, with 30 days for the first fill. A dated stop has the qualifier
`stopped`. **Open:** a stop without a date negates the whole order. Any end would be invented, and quarantine would flag 1,722 of
the 1,745 sample orders.

**Test:** `RecordHistoriesTest`, "a request without repeats ends after its supply" and "a dated stop is marked";
`OpenFilingIssuesTest`.
