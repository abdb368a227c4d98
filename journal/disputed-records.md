# Disputed records

Some input is readable but may be wrong: one revision for two patients, an equal claim of two patients, an allergy that a later list omits.

| Option | Result |
|---|---|
| Guess, and withdraw | Lost other patients' claims (RA1), and would lose the allergies of senders of partial lists. |
| Keep, with an ordinary item | Its marker means "any further record of this type". It flags unrelated rules, and misses those that matter: a misfiled hospice claim still cleared a critical alert. |
| Withdraw, with an ordinary item | Not built: it turns a critical alert into `cannotAssess`, and only the source can restore the record. |
| **Keep, with an item that names the record** | The rules run again without it. Each whose outcome or severity changes is `cannotAssess`, and one that fires still fires. |

A member with a dispute costs up to ten evaluations instead of one: the stated chart, each of the newest eight disputed facts omitted, and all of
them omitted. Each indexes the chart again, so single omissions stop at 50,000 indexed facts. An outcome that changes only when some, but not one or
all, of the disputed facts are omitted is not flagged.
