# ADV3: An export omitted past visits

**Who found it.** A model tester of 0.4.0.

**How it showed.** A day after a visit, the member's export had `visits: []`.

**Cause.** It used the list of current visits, which starts 12 hours back.

**Fix.** From engine version 5, all visits are a paged section.

**Test.** `WorklistTest#anExportHasPastVisits`.
