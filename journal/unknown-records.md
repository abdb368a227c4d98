# Records that rules do not understand

## Problem

A local drug code, a text allergy or a quarantined potassium left a member "all clear". A quarantined row flagged nobody for a day and then,
through the held watermark, everybody. A cancelled INR counted as a result. While a pharmacy was behind, a recommendation kept citing
an INR that the lab had corrected.

## Which rules are flagged

| Option | Verdict |
|---|---|
| Every rule that reads the record's type | Not built. One public hospital feed has local codes on 3,262 of 3,323 results, so it would flag all its patients. |
| Evaluate again for each value set that a record might be in | Not built. The cost is records × sets, and it misses two unknown records that matter only together. |
| **Carry candidates beside the facts of each list** | Chosen. Filters apply to both, and `exists()` is unknown if only candidates remain. CEL merges the ids of unknowns and drops them in `false && x`, which yields the records to show. Rule authors write nothing. |

Unit and magnitude narrow a result: a local sodium of 140 mmol/L is no potassium. One unknown drug alone still flags the two drug-drug
rules, since free text can name two drugs. A property test hides a cited fact of each finding and expects that no rule becomes clear.

After importing all sample files, 1 of 27 members in a tablet's sync has `cannotAssess`, for a warfarin order of 2016. Five are deceased, and two have recommendations.

## Diagnoses

At first only drugs, allergies and results could be unknown, so a text-only diabetes left its member clear. A condition is now a candidate too,
but only for value sets that list ICD-10-CM codes: as a candidate for every set, it could have been the medication reconciliation that
withholds a discharge's warning. Claims, procedures and encounters at first stayed out, because the
sample bundles' claims have 74 vaccine codes, which would flag their members. That read a local code for diabetes or a penicillin allergy as unrelated.
Each type is now a candidate for the sets of its own domain, and CVX and other standard service codes count as known. No further sample member is flagged.

Two costs remain until a source's codes are mapped. A local claim of the last year may be diabetes, so it flags a member without a recent HbA1c. A local procedure
after a discharge may be the reconciliation, so a warning that does not stand yet is shown as `cannotAssess`.

The checker's copy of this rule passed 12 random histories, and then reported 3,151 false violations in the demo. It took an unlisted SNOMED
condition for an unclassified one.

## Old orders

Sample orders stay active from 1957 on. Ending them silently would read missing knowledge as "no medication", so an old one is unknown.

| Expiry | Recommendations in the samples | Flagged members |
|---|---|---|
| None | 5 | 0 |
| 10, 3 or 1 years | 4 | 1 |

The samples do not separate the thresholds. Ten years is the default, because turning a true critical alert into a flag costs more than
an alert that shows an old date. It is a bundle setting.

## Quarantine

An index from identifier to open items would have to be read by every sync, and follow merges and splits. Instead the item's entry appends
a marker to the patient's chart, and its resolution retracts it. Routing, pending marks, as-of reads and unlinked patients then need no new code.
An item that names nobody still holds the watermark, since it could be anybody's.

## A late source and a correction

The old test asked whether the rule would still fire and, if so, kept the old version. Issuing a version only when a cited fact changed
was considered, but a new variant or a late result is as material. So an unknown rule with a standing recommendation is evaluated on the facts
in hand, and any change of evidence makes a version. The checker had copied the old rule, and so had not objected.

## Evidence while a rule is unknown

That evaluation fires only while the cited facts are current. Once a fill had run out, an order had ended or a result had left its window, the
version was frozen: a contradiction did not reach it, nor did an eGFR of 20 after one of 40. Simulation seed 70631 showed one case of this.

| Option | Verdict |
|---|---|
| Evaluate again when a source falls behind | Not built. It passes that seed and leaves the other cases, and a silent feed would write to every member. |
| Always count cited fills | Kept as the first step, since falling behind then changes nothing. It covers only fills. |
| Judge cited facts at the version's time | Not built. The next version has a later time, and would freeze again. |
| **Cited facts do not expire; if the rule still does not fire, evaluate its contradicting evidence alone** | Chosen |

`StandingRecommendationTest` has the cases, and found no version changed by a source falling behind in 20,000 random charts. An overdue test's old result
also stops expiring, so once `inr-overdue` has lost its order, it gains contradicting but no further supporting evidence.

The checker's copy first failed 11 of 30 random histories: it read the next timer before it had evaluated the evidence. Then all 40 passed.

The reference model no longer reads the ledger's evaluation time. An answer without `pendingRecompute` must equal a new evaluation, including
`cannotAssess`, and one with it needs a changed fact, rule or source, or a `reassessAt` that has passed. 830 seeds passed, among them 70055 and 70631.

## What the checker found

Random histories now include local codes. Five disagreements appeared in 30 seeds. Four were the checker's: variants that no rule can read, a
missing unit, a claim sharing an allergy's local code, and `<150` beside a weight of 155. One was traced, from the history's facts, to the
product and predates this work: the latest reading of a fill dated only by year could follow its `validTo`, and extended its supply.
