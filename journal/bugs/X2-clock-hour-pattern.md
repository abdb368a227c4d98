# X2: `hh` without AM or PM dropped the time of day

**Who found it:** a model tester.

**How it showed:** A later potassium lost to an earlier one.

**Cause:** The parser fell back to a date.

**Fix:** Such a format is refused.

**Test:** `DelimitedValuesTest.aTwelveHourFormatWithoutAmOrPmIsRefused`.
