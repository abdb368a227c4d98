# Leads on identity

| Lead | Result |
|---|---|
| A split that revives the middle of a merge chain misplaces visits | E5 |
| Identity events are ordered by whole seconds, or blocked by a future time | E16, V10 |
| A death before the link does not reach the member | E7 |
| An unlink undoes a steward's merge | E6 |
| A source's enrolment starves | HA5 |
| An unscheduled access to a merged-away id | IB9 |
| Merge chains recurse without a limit | A chain of 1,500 merges splits rightly in 2 s on three nodes. The limit of 5,000 counts whole chains. |
| The brief's split at 400 facts, 90 versions and 30 tablets | Right on three nodes, with a death and a corrected birth date during the merge, and 30 abandoned syncs in a node that was paused across it |
| A correction is lost if two members of a chain are both corrected | IB10; the search also showed IB1 to IB5 |
| An inherited death skips the check of dates | IB7 |
| An undone merge changes the date of death | IB6 |
| Two abandoned syncs confirm a recall | IB8 |
| `duplicates` omits the 49th identifier with one Medicare number | By reading, it does. The number is still listed, with 48 holders; it is a placeholder. |
