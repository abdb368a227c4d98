# CA110: A date of death of 1970-01-01 cleared every rule

**Who found it:** a model tester, on 0.4.0.

**How it showed:** A roster wrote a missing date of death as time zero, and each member born before it was deceased.

**Cause:** Only dates up to 1900-01-01 counted as placeholders.

**Fix:** A source's new report of a death on the first day of a common date type is quarantined until a steward confirms it. An enrolment with such a date is
saved, and an item disputes the death unless it has `confirm`. Deaths of such dates that 0.4.0 stored are not flagged.

**Test:** `DisputedDeathTest.aDeathAtTimeZeroOfACommonSystemNeedsASteward`.
