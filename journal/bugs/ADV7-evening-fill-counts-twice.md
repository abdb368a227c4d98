# ADV7: An evening fill and its claim counted twice

**Who found it.** A model tester of 0.4.0.

**How it showed.** A fill at 17:00 in Los Angeles and its claim hid a refill gap, or made one.

**Cause.** Fills were merged by UTC day, and a local day spans two.

**Fix.** From engine version 5, a fill within the day of a date-only fill counts with it, and equal dates count together in any time zone.

**Test.** `RepeatedFillTest`, for every hour and offset.
