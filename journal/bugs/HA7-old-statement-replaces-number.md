# HA7: An outdated statement undid a corrected Social Security number

**Who found it.** A model tester, on 0.2.0.

**How it showed.** `duplicates` named a stranger and omitted the true duplicate.

**Cause.** Numbers were stored whatever the statement's time.

**Fix.** An outdated statement only adds kinds of number that are missing.

**Test.** `DemographicsTest#outdatedStatementKeepsACorrectedNumber`.
