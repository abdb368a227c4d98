# Investigations of the rules, the simulation and the checker

A model developer made these on one shared machine, at load averages of 70 to 110.

| Id | Doubt | Result |
|---|---|---|
| K74, K76, K79 | Violations and a stopped cluster in large runs were never explained | Still unexplained: those runs were not repeated at their size. `chaos` seed 1 at scale 0.1, with four faults, had no violation in 2.9M verdicts and 299,761 packages. |
| K75 | Members were pending for 610 s | Not reproduced: in that run, the slowest of 51 rows was reflected in 5.5 s. By the code, each partition's sweep falls due within 2 minutes and gets a quarter of the candidates. The poll still cannot tell a member that becomes pending again from one that stays so. |
| K84 | 89 of 90 conflicts in `chaos` seed 1 | That run had 90. |
| K83, K95, K100 | Overload under a partition, and the long storms, are unchecked | Not run. |
| K89 | The reference model shares the core's evaluation | It still calls the rule engine. `TransitionChecks` now judges each step from the manual without it; see below. |
| K90 | The checker accepts any standard code | That is the manual's rule for a code without a display. `CodeListTest` now compares the lists with public ones. The checker does not model displays. |
| K96 | CI omits the planted bugs, and runs few seeds | All eight were run and caught. CI checks that they apply, and runs 130 seeds of the simulation. It does not run them. |
| K101 | The checker omits much | Its order of dates was a copy of the core's. Written again from the manual, it showed [U3](bugs/U3-equal-dates-weight-gain.md). `RandomHistoryTest` then passed 12 seeds. It still puts no lower bound on pinned watermarks, and allows but does not require the flag of a rule that fires. |
| K103 | A planted bug in a lagging import survives | It still survives 100 seeds. `ReviewScenarioTest#laggingReplicaInheritsNoActionFromAfterTheMerge` catches it. |
| e3c07a25 | The checker was edited to expect a flag for a malformed SNOMED CT code | No strictness was lost. The manual counts only well-formed codes as known, and the checker requires the flag where it forbade it. |

## The simulation

It now also generates exact namespaces, ties by arrival, sources' deaths and reversals for linked and unlinked patients, and sources'
merges and links with their repeats. Other codings and partial dates were there. 1,000 seeds pass, and showed no bug in the core.

It does not generate unlinks, corrections of demographics, stewards' deaths, or ties between a row and a retraction.

Four bugs were planted in the rule engine, which the model shares with the core:

| Bug | Seeds of 100 that fail |
|---|---|
| A late pharmacy adds a gap (C2) | 1 |
| A cited fill runs out while a pharmacy is behind (like C3) | 6 |
| A new rule version keeps any finding (C4) | 2 |
| An unknown rule withdraws its recommendation | 30 |
