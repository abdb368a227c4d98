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
| The brief's split has no test | `LargeSplitTest` has it, with late requests in place of the paused node. |
| A sync ignores a void entry | IE1 |
| After 400 merges and splits of one pair, a restarted node was not ready in 134 s | Not reproduced at that length, on three nodes that shared four cores. With 20 facts per member, a node that had missed them all replayed in 30 s what had taken 61 s. With 200 facts and every node killed, the replay took 62 s for 255 s. One run each. Each change takes longer than the one before, and flushes follow the log's size, not the time to apply it, so a longer history replays for longer. Unchanged. Reading showed IE2. |
| An import over a slow link repeats without limit | H5 |
| I5 and I11 with the default heap, with concurrent enrolments of large charts, or in a backup's replay; recalls in compact syncs | No run is recorded. |
| An unrelated split changes a name after an upgrade from 0.2.0 | It did in 7 of 200 random histories. In the six results that were read, a split of 0.2.0 had left a correction with the other person (I1), and the later split gave each member its own sources' name. One overrode a steward's edit that had restated the stored name, and so left no row. No death changed. |
