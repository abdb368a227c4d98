# Resolving drug codes

## Problem

Value sets listed about 110 literal drug codes. Of 120 random real RxNorm and NDC codes for metformin, RAAS inhibitors and
NSAIDs, 6 raised their alert, and the rest read as "no medication".

## Options

| Option | Result |
|---|---|
| Expand every class into the bundle | Not built. The prescribable codes of ten classes alone are 139,051, more than a 1 MiB bundle holds. It also cannot tell an unrelated drug from an unknown one. |
| A table in the jar, with only its digest in the log | Not built. Every later release would have to ship every earlier table to replay a log. |
| Guess from a fact's display text | Not built. "Metformin held" and "no penicillin allergy" would match. Such records are shown instead. |
| **A logged table from every code to its ingredients** | Chosen. 1.93 MB, 1.01 MB with gzip, and 1.53 MB with its list of packages; derived in 6 s. |

Keying NDCs by product (9 digits) turns 682,034 packages into 319,626 keys, and resolves package sizes that the data lacks.
3,233 of 310,103 products have packages with different ingredients; those, and products with mixed dose forms, keep one key per package.

The importer follows one relation at a time toward ingredients, never an inverse, and gives up on a product if any part is
unresolved. A brand name is the last resort, because it can cover products with different ingredients. The dose form is kept per
ingredient, since a pack can hold a tablet and a gel. "Medicated Patch" is topical (diclofenac); "Transdermal System" (fentanyl) and
nasal forms (ketorolac, diazepam) are not.

An import merges over the active table. NLM's prescribable subset lacks Glucophage, which charts still hold, and a release cut at a line
boundary would otherwise shrink combinations without any flag.

## Coverage

`DrugCoverageTest -Dcoverage.codesPerProduct=100000` takes each prescribable product's class from its name and FDA's class list, which the
importer does not read, and runs the rules on the product and all its NDCs. The bundle's classes start from that same list, so this
checks resolution, not the choice of ingredients.

| Class | Codes | Missed |
|---|---|---|
| Metformin | 4,668 | 0 |
| RAAS inhibitors | 20,257 | 0 |
| NSAIDs | 30,283 | 0 |
| Anticoagulants | 2,834 | 0 |
| Opioids | 13,060 | 0 |
| Benzodiazepines | 13,753 | 0 |
| Other fall-risk drugs | 35,190 | 0 |
| Statins | 9,634 | 0 |
| Penicillins, sulfonamides | 9,372 | 0 |

Of 398,603 codes judged unrelated by name, 1,192 raised an alert. The judge was wrong: all were divalproex, valproic acid or mefenamic
acid. Of the other 397,411, none alerts and 50 are unknown: new products for which the data gives no ingredients.

## Activation without a pause

Every node compiled a new bundle inside the catalog's apply, so all later entries waited. Compiling lazily would only move the wait to the
first sync, which needs the new rules. A fixed delay before activation would be too long or too short. Now one entry stages the bundle or
table, each node prepares it on a background thread and reports the index, and the gateway then activates. No result depends on the wait.

Longest sync of one looping tablet with 10 members, on 3 nodes of a shared machine, three runs each:

| During | 0.1.0 | Staged |
|---|---|---|
| Nothing | 17, 17, 20 ms | 11, 13, 8 ms |
| Rule activation | 111, 123, 235 ms | 19, 16, 19 ms |
| Import (two whole releases, one excerpt) | | 18, 53, 18 ms |

The activation request itself now takes 0.4 to 0.7 s instead of 0.1 to 0.2 s.

## Cost

Thread CPU time in a loop over generated charts, best of 50 passes, old and new at once on a busy machine. Ranges are over runs. A row
includes the test for the report of unclassified codes.

| Build | 3 facts | 12 facts | 60 facts | Claim row | Lab row |
|---|---|---|---|---|---|
| 0.1.0 | 4.7 to 8.0 µs | 7.3 to 10.3 | 18.6 to 22.2 | 88 to 157 ns | 45 to 76 |
| First version | 5.6 to 9.4 | 9.4 to 16.4 | 25.3 to 33.3 | 177 to 275 | 240 to 265 |
| With a classification cache | 5.5 to 6.9 | 8.9 to 9.5 | 22.2 | 159 to 164 | 42 to 64 |
| Skipping rules whose first value set is empty | 2.9 to 5.6 | 7.4 to 9.5 | 20.4 to 21.3 | 125 to 188 | 53 to 63 |
| On the incremental fact index | 3.1 to 4.3 | 7.2 to 7.5 | 23.0 to 25.2 | 111 to 182 | 38 to 44 |
| With units normalized in the cache | 2.9 to 3.5 | 7.1 to 11.7 | 21.7 to 22.5 | 82 to 197 | 41 to 48 |

A profile blamed 20% on the index's binary search. A shortcut around it gained nothing (21.4 to 22.9 µs), so it was dropped. Charts with 60
relevant facts remain about 10% slower than in 0.1.0.
