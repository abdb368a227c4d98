# Disputed records

Some input is readable but may be wrong: one revision for two patients, an equal claim of two patients, an allergy that a later list omits.

| Option | Result |
|---|---|
| Guess, and withdraw | Lost other patients' claims (RA1), and would lose the allergies of senders of partial lists. |
| Keep, with an ordinary item | Its marker means "any further record of this type". It flags unrelated rules, and misses those that matter: a misfiled hospice claim still cleared a critical alert. |
| Withdraw, with an ordinary item | Not built: it turns a critical alert into `cannotAssess`, and only the source can restore the record. |
| **Keep, with an item that names the record** | The rules run again without it. Each whose outcome or severity changes is `cannotAssess`, and one that fires still fires. |

## Which omissions to try (NEW5)

Engine version 3 evaluated the stated chart, each of the newest eight disputed facts omitted, and all of them omitted. A model's review
showed that two disputed hospice records and a disputed opioid then read as clear: only omitting exactly the two fires the rule.

| Option | Evaluations | Result |
|---|---|---|
| Every subset of the member's disputed facts | 2^n of all rules | Not built: unrelated disputes use up the limit. |
| Every subset of those in the rule's value sets | 2^n of one rule | Not built: five disputed eGFRs would flag the metformin rule without metformin. |
| **Every subset of those that the rule has read** | At most 256 of one rule | An omission can make a rule read further sets, so the list grows during the search. |

The limit is four records with eight variants between them. The alternatives filter the chart's index instead of building another. Only the
facts whose omission changes some subset's conclusion are shown. If a subset fires with a higher severity than the stated chart, that finding is
used: a disputed eGFR of 40 had turned a standing critical alert into a warning.

## Large charts

Eight disputed facts take 256 evaluations. In `LopsidedInputTest`, one member's evaluation then kept an apply thread busy for tens of seconds,
and the random step had not ended after 11 minutes on a loaded machine, where it had taken 6. The number of evaluations times the number of
facts that the rule reads is therefore limited to 2^18, and the rule is flagged past that. One disputed fact is always evaluated.

## Results whose order or number is unknown

| Input | Chosen | Not built |
|---|---|---|
| An original under five minutes ahead, then its correction (TW10) | Disputed if the change has no lower rank, is on time, and is dated at most five minutes before the original arrived. | No skew tolerance: every reordered delivery from a slightly fast clock would open an item. |
| Equal finals with two times, then a correction of one (TW11) | The correction moves the other time to its own record, and both are disputed. | Disputing the second final flags every resend that restates its time. A reading at the correction's revision would be lost to the next correction. |
| An undated deletion after a kept reading (TW8) | Disputed again, unless the record has an open item. The item's id was a hash of the row, so the third was dropped as known; it is now numbered. The cost: a repeated import of that deletion opens an item too. | Withdrawing: a resend of the first deletion would undo the steward's choice. |
| A wrong future time in FHIR or CSV that has passed by its import (TW4) | Disputed if `versionId` or the exports' times give the opposite order, or if a correction is dated before its only original. Otherwise ordered by its time. | Disputing every late older version: two corrections without such evidence are byte for byte a reordered delivery, which must open no item. |
| Equal finals with two times, then a deletion of one (TW11) | The other time moves to its own disputed record, in any order of arrival. | Keeping it unflagged: it may be one result whose time was restated. |
| An undated final after a correction without an original (TW12) | A disputed reading at the correction's revision. If an equal original arrives late, the ledger withdraws that reading, unless a steward has chosen. | Storing it at its reissue revision would hide the correction. |

### Why the rest of TW4 has neither a fix nor a flag

Take two corrections of one record, with values 4.2 and 6.8, dated 100 and 106 hours ago and imported in that order, without `versionId` or an export time.

| History | Right answer |
|---|---|
| The source's clock was right, and the older file was imported late | 4.2 |
| The first was written 107 hours ago by a clock that was 7 hours ahead | 6.8 |

The files, their order and their times of arrival are the same in both, so any function of the input gives both the same result. A repair is wrong for the first history. A flag is raised by
every delivery out of order, which is ordinary input: a backfill that runs newest first would dispute each record with two corrections. `UnorderedVersionTest` has both histories, the second as a known issue.
A source avoids the case by sending `versionId`, or by delivering a version before its time has passed.
