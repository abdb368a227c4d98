# Searching the readings of partial dates exactly

## Problem

A date with only a year or a month may be any instant of it. The [first search](bugs/K20-opposite-bounds.md) guessed instants: every seventh day, the
edges of windows, and their combinations. One year-dated fact cost over 100 evaluations of each rule that read it, inside apply, and made every later
fact mark its member as pending. Five such facts flagged a rule whatever their effect (TW9). `FactIndexTest` became 25 times slower.

## Options

| Option | Verdict |
|---|---|
| Treat an undecided fact as a candidate, in one three-valued evaluation | Not built. It loses the correlation between two tests of one date, and `isEmpty()` ignores candidates. |
| Find the monotonic uses of each value set when compiling | Not built. Custom rules that are not monotonic still need a search. |
| **Split the readings by the comparisons that an evaluation makes** | Chosen |

Nearly every comparison in a rule has the form `x - y < c`, where `x` and `y` are partial dates, constants or the system time. An evaluation runs on one
reading and reports each. The readings that decide them alike form a region, which a difference bound matrix represents. Each comparison that the region
does not decide queues the other half. The regions partition the readings, so a rule is evaluated once per case that it can distinguish, and once in all if
no date matters. Evidence is skipped, except for a lower severity.

The system time is a variable of the same matrix. A half that is possible only later gives its earliest time as the member's timer, so the daily timers and
the two-year limit of the first search are gone.

`hasCoverageBelow` is linear in three times, and merges the fills of one day. It computes a lowest and a highest coverage over the region instead, which can flag too much.

## Checks

`DateSearchTest` compares each conclusion with exact readings drawn at random: 40 per chart, and up to 4,000 to explain a flag. On 3,000 charts with a
quarter of their facts dated by month, no certain conclusion was contradicted. Four flags had no witness among the samples: three of
`heart-failure-weight` and one of `refill-gap`. They were [examined later](bugs/RC15-checker-tolerates-needless-flags.md). The committed test runs the first 300 charts.

Under a metformin order, five normal eGFR results with partial dates were expected to be indeterminate in `rule-cases.csv`; that case now expects clear.
