# RD10: A patient who is only a possible candidate flags nobody

**Who found it:** a model reviewer, from the manual of 0.4.0.

**How it showed:** The member reads as clear without that patient's results.

**Cause:** Only a probable candidate flags.

**Fix:** None. Flagging every possible candidate was measured, and rejected. These are the possible pairs of a twentieth of the patients of `time-matching --seed 39`, among
2.4 million generated members, compared in one process:

| Name | Birth date | One person | Two people |
|---|---|---|---|
| Another family name | Same | 302 | 18,727 |
| Same | Mistyped | 153 | 581 |
| Same or variant | Same or swapped | 96 | 33 |
| Same, with one number | Different | 22 | 0 |
| Others | | 6 | 80 |

So 34 members would be flagged needlessly for each that lacks results. Grading the third and fourth rows as probable would flag a fifth of the latter, with 33 more false flags.
That is untried: it needs a second match policy, chosen by the engine version at `asOf` in every comparison, and new grades for the stored candidates.

**Test:** `OpenIdentityIssuesTest.aPossiblePatientFlagsTheMember`, a known issue.
