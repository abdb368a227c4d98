# K20: Two partial dates were never read at opposite bounds

**Who found it.** A model tester, from the project's own records of 0.2.0.

**How it showed.** A fall and palliative care, both dated by year, gave clear.

**Cause.** Only the two uniform extremes were evaluated.

**Fix.** Each combination is evaluated, per fact up to four, and otherwise per group of value sets. That costs up to 16
evaluations of a rule, or 32 with a partial birth date. Instants between the extremes are still not tried.

**Test.** `BundledRulesTest`, the cases under "Partial dates".

**The remainder, in engine version 4.** A weight dated only by its month could be the day before a later one, although neither extreme is.

| Option | Verdict |
|---|---|
| Try the boundaries of the rule's windows | Wrongly rejected at first, because they move with the clock. |
| Try every day | Not built: 365 evaluations for each year and combination. |
| Every seventh day, and a day either side of the rule's other facts | Built first. It was wrong in 5 of 8 custom cases: bands under a week, and two interior dates at once. |
| **Also the edges that the evaluations report, and all dates together** | A clock window is whole days, so its edge is rounded to a fixed daily grid, and timers stay exact. |

Only dates of the last two years are moved; more than four flag the rule. Counting older ones would flag any problem list
with five onset years. The search repeats if an interior reading reaches another partial date, which `&&` had skipped at the extremes.

Dates that move together are placed only beside the facts that an evaluation used as a reference. All of the rule's facts would take about 26 instants
for each date, and flag a list of three diagnoses of this year. The search is tested, not proved complete (`CustomRuleUncertaintyTest`).
[An exact search](../partial-dates.md) has since replaced it.
