# What the console explains

## Problem

NEW31 to NEW36, found by a model that worked as a steward. The ledger's answers were right, but the screens misled: a result linked on
Thursday looked known since Monday, an alert that had moved to another person read "No longer applies", and a death read "caused by enrolment".

## One list instead of new fields

These three and the split form lacked the same thing: the member's own history.

| Option | Outcome |
|---|---|
| Store a join time in each moved fact, and a new cause for a death | Not built. It changes what entries write, and leaves the data of earlier releases unexplained. |
| Add derived fields to facts, verdicts and reviews | Not built. Three answers would change, each behind an engine gate. |
| `GET /v1/members/{id}/edits`, joined in the browser | Chosen. The catalog already has every version of a member and link, so it covers earlier data too, except for actors. |

A fact joined at the later of its arrival and its identifier's latest link. A withdrawal is explained by the edit with the same system time.
The author of another decision comes from the member's changes at that decision's time, because a device's clinician at the sync can differ
from the one who decided. The cost is about six audited reads for each identity conflict on a page.

## Smaller decisions

- A review's id changes with each cause, so a draft kept under it was lost. Its key is now the action and the time of the first cause.
- Only the editor knows which bundle a draft came from. It checks that before validating, since the server would blame the draft for
  a version that someone else raised. `node-diff3` merges the edits.
- Holding items are a filter, read before the others. Another order would have needed a cursor over two sequences.
- Reads are repeated automatically; writes are repeated by the user under the same key. A 503 on such a repeat used to be shown as a plain
  refusal, although the first attempt might have applied.

## Wrong guesses

- Naming facts in a member's list seemed enough. Screenshots showed "Lab without a name" in the split preview, where a steward decides.
- Those names broke the core simulation, whose model compares whole facts.
