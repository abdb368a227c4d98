# R8: Impossible dates switched alerts off

**Who found it:** a model tester.

**How it showed:** A result or report time next year, a birth in 2048 and a death in 1900 were accepted.

**Cause:** No date was compared with the clock.

**Fix:** `PlausibleDates` and `Translation.requirePast` quarantine them, by the cluster's clock; `LifeDates` checks births and
deaths. A two-digit birth year is read only if one century is possible. Quarantining a future EVN-2 refused six of the 18 sample
messages, so MSH-7 replaces it. Comparing OBR-7 with MSH-7 refused results that rules read rightly, and was removed. A row sent
directly over HTTP is saved, as its sender expects, and `ImplausibleDates` flags its patient. The two modules share no code, so the limits
are stated twice.

**Test:** `RecordHistoriesTest`, `DelimitedValuesTest` and `FeedCasesTest.preservesOrFlagsAlert`. The property test also found
that a duration from a start in 1900 ended an order, and that a claim without a type hid a locally coded drug.
Over HTTP: `DisputedRecordTest.aResultWithAnImpossibleDateIsFlaggedOverHttp`.
