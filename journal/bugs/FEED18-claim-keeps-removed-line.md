# FEED18, CA14: Versions of a delimited claim kept or lost lines

**Who found it:** a model tester.

**How it showed:** A later `INSERT`, or a second `UPDATE` of one date, left a removed hospice line effective (FEED18). A version that directly followed another of its date lost its diagnoses (CA14).

**Cause:** Only adjustments retracted their prefix, and only below their revision. The reader skipped a claim's own facts on every adjacent row with an equal revision.

**Fix:** `LineVersions` compares a version with the stored ones. One that repeats a line retracts the earlier versions, in either order of arrival; one of the same revision disputes the lines that it lacks. An original with only new lines adds them, because some payers date each line; sending the prefix with every version would have lost those. Lines of one version with different actions are quarantined. The reader skips a fact only if its cells repeat, and a repeated line id starts a version. A dated original of one row retracts its blank slots.

**Test:** `WithdrawalPropertiesTest` and `DelimitedValuesTest`.

**Cost:** About 120 bytes more for each fact of such a claim in a request. A claim that is sent again reads its chart.

**Stored by 0.4.0:** Importing the latest version again retracts or disputes the removed lines.
