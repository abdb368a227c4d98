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
| Try the boundaries of the rule's windows | Not built. They move with the clock, so the outcome would have no next change time. |
| Try every day | Not built: 365 evaluations for each year and combination. |
| **Every seventh day, and a day either side of the rule's other facts** | Fixed instants, so timers stay exact. |

Only dates of the last two years are moved, one at a time, with the others at one extreme; more than four flag the rule. Counting older ones would flag any problem list
with five onset years. A custom rule that needs a band under a week wide, or two interior dates at once, is still missed.
