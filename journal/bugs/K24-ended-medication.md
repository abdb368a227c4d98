# K24: Ended medication counted as taken, and a stopped one as never taken

**Who found it:** a model tester, from the project's own notes.

**How it showed:** A five-day order alerted after nine years, and a dated stop was no contradicting evidence. Warfarin that was
stopped without a date and then ordered again left `inr-overdue` clear.

**Cause:** Supply and repeats were not read, only negated facts contradicted, and an undated stop negated the whole course.

**Fix:** An order with a supply and a number of repeats ends, with 30 days for the first fill. A dated stop has the qualifier
`stopped`. For an undated stop any end would be invented, and quarantine would flag 1,722 of the 1,745 sample orders. So from
engine 3 a rule that looks back takes it as possibly current from its start to its arrival, and is `cannotAssess` only if that
matters. A negated order that was never taken, such as one with `doNotPerform`, is treated alike.

**Why it stays flagged:** A stopped order without a date is the same resource whether it ended on its first day or yesterday.

**Second reading:** A second model, which did not write the fix, confirmed the ambiguity. The status has no time of its own, `meta.lastUpdated` is
used where it exists, and the arrival is only an upper bound. The rule still decides wherever both bounds give one outcome.

**Test:** `RecordHistoriesTest`, "a request without repeats ends after its supply" and the two marked stops;
`UncertainFactsTest.aCourseWithAnUndatedStopMayHaveLastedUntilItsArrival`.
