# Probable matches

[Patient matching](patient-matching.md) has since replaced the comparison, and indexes members too. The flag is still derived on reading.

## Problem

Metformin and an eGFR of 24 arrived under unlinked ids with a member's name, birth date and Medicare number, and she read as all clear (NEW6, found by a model).

## Options

| Option | Verdict |
|---|---|
| A marker fact in the member's chart | Not built. Every enrolment, edit, statement, merge and split must add or retract markers, and two gateways can each miss the other's half of a match. |
| Index the members, and store each match | Not built. It needs rows for 8 million members, and a backfill of all of them. |
| **Index only unlinked patients with facts, and compare on reading** | The order of arrival cannot matter, because no match is stored. |

The index only grows. A candidate's link, demographics and distinction are read as of the answer's time, so past answers hold without versioned index rows.
`MatchPolicy` has both the comparison and the blocking keys; changing either takes an engine version.

The catalog did not know which unlinked patients have facts, and a roster without facts must not flag anyone. A batch now names each unlinked holder once.
A patient whose facts are all retracted still counts. A merge into a member with another name at first ended the flag (found by a model tester), so the whole merge tree is compared.

Earlier releases' charts are listed before a node first serves. In the background, members would read as clear meanwhile. That scan visits every identifier
that ever had an unlinked chart; its time at 8 million members was not measured.

## Cost

Nothing, until a cluster has an unlinked patient with facts and a birth date. Then a member's package costs a lookup per identifier and name word, which is read ahead for caseloads and otherwise runs on a virtual thread.
Members without a match are cached until they, or a patient with their birth date, change. This was not measured under load.
