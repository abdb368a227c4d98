# Leads on identity

| Lead | Result |
|---|---|
| A split that revives the middle of a merge chain misplaces visits | E5 |
| Identity events are ordered by whole seconds, or blocked by a future time | See E7 and V10 |
| A death before the link does not reach the member | I6 |
| A correction is lost if two members of a chain are both corrected | Not reproduced in 4,000 sequences of `RepeatedSplitTest`, which showed IB1 to IB5 |
| An inherited death skips the check of dates | IB7 |
| An undone merge changes the date of death | IB6 |
| Two abandoned syncs confirm a recall | IB8 |
| `duplicates` omits the 49th identifier with one Medicare number | By reading, it does. The number is still listed, with 48 holders; it is a placeholder. |
