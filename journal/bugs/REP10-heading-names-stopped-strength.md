# REP10: The tablet named the stopped strength

**Who found it.** A model tester of 0.4.0.

**How it showed.** After a change from warfarin 5 mg to 2 mg, the heading named 5 mg, and **Taking** recorded it.

**Cause.** A group's subject was its first order, and a stop is ordered by its end.

**Fix.** Only current products name a group. If there are several, each has its own answer.

**Cost and stored data.** A finding that 0.4.0 recorded with the stopped strength looks like a true one, and is not flagged.

**Test.** `chart.test.ts`.
