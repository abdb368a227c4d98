# RD10: A patient who is only a possible candidate flags nobody

**Who found it:** a model reviewer, from the manual of 0.4.0.

**How it showed:** The member reads as clear without that patient's results.

**Cause:** Only a probable candidate flags.

**Rejected:** Flagging every possible candidate. These are the possible pairs of a twentieth of the patients of `time-matching --seed 39`, among
2.4 million generated members, compared in one process:

| Name | Birth date | One person | Two people |
|---|---|---|---|
| Another family name | Same | 302 | 18,727 |
| Same | Mistyped | 153 | 581 |
| Same or variant | Same or swapped | 96 | 33 |
| Same, with one number | Different | 22 | 0 |
| Others | | 6 | 80 |

So 34 members would be flagged needlessly for each that lacks results.

**Fix:** Match policy 2, from engine version 6, grades the third and fourth rows as probable. After the upgrade, the matcher grades the stored possible patients again.
`time-matching --members 480000 --patients 200000 --seed 39` was loaded into 0.5.0 and checked, then upgraded and checked again, once:

| Error | Policy 1 | Policy 2 |
|---|---|---|
| Of 81,835 members' patients without an intact number and birth date: neither linked nor flagging their member | 2,840 | 2,300 |
| Probable candidates who are two people | 542 | 869 |
| False links | 0 | 0 |

The groups are less precise than the first table suggested, 62% against 78%. The cause of the difference was not traced.

| Newly probable | One person | Two people |
|---|---|---|
| Same name and number, another birth date | 94 | 196 |
| Variant name, another sex | 17 | 71 |
| The others | 429 | 60 |

The first two rows were kept: two to four needless flags for each member who lacks results is far from the 34 of the rejected option.

**Still open:** The other possible patients flag nobody. `GET /v1/members/ID` counts them. A package does not, because the count needs scans of the name keys that a sync's cached check avoids.

**Test:** `UpgradeStepsTest.patientsOfTheEarlierMatchPolicyAreGradedAgain`, `MatchPolicyTest` and `ProbableMatchTest`.
