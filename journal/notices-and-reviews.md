# Explaining conflicts, and telling a device that a decision was undermined

**Problem.** In Chromium, a dismissal that conflicted after eGFR 24 became 74 said only "withdrawn", and a
synced decision stayed "Applied" after a split had given its evidence to another person. An ordinary
sync must read no store, so it has to know from memory that there is nothing to report. The options
below were compared by reasoning; only the chosen ones were built, and none was timed.

## Notices

Only the member's partition learns that an action is undermined, often days after the visit, when the
device's syncs no longer touch that member.

| Option | Outcome |
|---|---|
| The tablet lists the members that it decided on | About 200 members for 30 days, against 25 in a sync |
| A notices endpoint that scans the review table | 64 scans after every sync |
| A time in the member's state | Immediate and free, but covers only the caseload |
| One node indexes new review items by device in the catalog, each second | Covers every member, but a sync just after the correction misses it |

The last two are combined, so a notice can arrive twice and tablets deduplicate. The tablet sends its
cursor, `noticesAfter`, so a lost reply loses nothing. A correction that keeps the recommendation (24 to
19) at first gave no notice, so a clinician who had decided on a wrong value was not told. A changed value now raises a review
and a notice. Raising one for every correction would queue each fixed display text, and a notice derived on the tablet would miss members who have left its caseload.

The same index counts open items, since a total by scanning would read every resolution ever made.
Resolving an item that is not indexed yet voids a batch in flight, which would count it as open.
`ReviewRaceTest` covers that race.

## Explanations

Storing the changed facts with a withdrawal would enlarge every later event of the member. They are
derived from history instead, which also explains conflicts from 0.1.0. A superseded version is compared
with its successor. A withdrawn one has none, so it is compared with the chart at the withdrawal: its own
records, and the relevant facts since the previous evaluation. That can list an unrelated fact from the same batch.

## Clinicians

Credentials already have a history, so nothing is stored. An action belongs to the clinician who received
its package: the clinician at the sync would be wrong for a tablet that is handed over with unsent work.

## Unknown action fields

Rejecting them would turn every decision of a newer tablet into `invalid`. They are saved as text, the
action applies, and the verdict names them.

## Rule previews and activations

The preview compared two fresh evaluations by finding. It showed 2 rows where activation reissued 163
recommendations, because a new rule version reissues an equal finding. It now runs apply's own
evaluation against the standing state. On the demo, moving the metformin threshold from 45 to 44 previews
126 reissues that reopen 98 decisions. It also lists changes to `cannotAssess`: a rule that needs a kind without a source flags everybody, and
had previewed as no change.

Requiring `replaces` on every activation would break existing scripts. Rule versions cannot fall, so an
outdated bundle can undo a change to a rule only by lacking that rule. Without `replaces`, only a removal
after another user's change is refused. A script can still restore a rule that somebody else removed.
