# SYNC3, SYNC4, SYNC11, REP5, REP9: The chart had its own idea of codes and dates

**Who found it.** Two model testers of 0.4.0.

**How it showed.** Allergies read "none" beside an alert from a mapped or second Z88.0, and beside a quarantined one. A fill dated by month left the chart early. Vital signs in an ORU were results, and an ICD-10-PCS procedure was a condition.

**Cause.** `Placement` chose the section from the type and the first coding, and counted windows from a date's first instant.

**Fix.** The section follows all codings and the rules' classification (`FactMeaning`). A date is an interval: an item expires by its last instant, and only a certainly newer one hides it. A quarantined record flags every section that could list it. A claim's procedure line is read as ICD-10-PCS.

**Cost and stored data.** A checkpoint must hold under any rules, so it now keeps the newest claim of every code. A claim with an unknown code is listed as a condition until it is mapped or ignored. A stored procedure whose only coding is plain ICD-10 stays a condition until it is imported again.

**Test.** `ChartCompletenessTest`.
