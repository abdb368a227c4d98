# Visits, orders and lists as reduced events

## Problem

The gateway decided on arrival what each HL7 row replaced, renumbered or dropped it, and stored the result as the source's revision. The importer encoded
each row's meaning in its revision (a tier, four ranks per second, and a scale that fell with time for lists), and thirteen steps decoded it again. A model's review
found that 51 of 700 valid histories gave different facts, unflagged, in different orders of arrival. Each fix was a further special case, because the rows that
a late one had to be compared with were gone.

## Options

| Option | Result |
|---|---|
| Further local fixes | Not tried again. LF5 and LG5 were both left over from fixes of late cancellations. |
| Keep whole messages and translate them again | Not built. The review measured 1.7 to 4.3 times the backfill time. |
| Keep translated rows for visits, orders and lists, and reduce them | Chosen. Results, fills and claims are versions with an order of their own, and stay as they were. |

## Decisions

- **The order is partial:** recorded time, first sending, offset within one delivery. The ranks within a second are gone. A hold and a change of one second on two connections
  are now disputed, where the hold used to win, and a deletion and an addition in one file no longer are.
- **A tie is folded once for each row that may be last**, and each record keeps the versions that result. A set of whole states would grow exponentially with independent ties.
  Orders in which a change precedes its record are discarded, or an admission and its update in one second would be disputed. Beyond 16 candidates the records are disputed regardless.
- **Each reading is a record of its own**, so a rule or a steward can take one without the other.
- **The ledger numbers the revisions** from 1, or from an earlier release's highest. A late row that changes nothing adds none; `sent-rows` shows it.
- **An earlier course stays.** A new order under a discontinued number used to replace the stopped one.
- **Old repeats are removed only if the reduction is equal without them**, by bisection. A rule such as "drop a repeat between two equal ones" was rejected on paper:
  it fails for two facilities in turn, for a stated date that changes in each message, and for "no known allergy" beside an item. Ten years of daily lists leave fewer than 120 sendings.
  The cost: a deletion that arrives more than eight lists late can give the restored item a later start.
- **A row remembers the ids that were merged when it arrived**, and reaches them only while they are one member. A split therefore only reduces again.
- **Earlier releases' records are seeds:** the effective revision, at the time decoded from it, with the first original of a visit or an order so that a resend is recognized.
  They have no facility, so a later "no known allergy" disputes them instead of retracting them.

## Wrong guesses

- Rows without an order were first sorted only by content. The count of changes without a record then depended on that accident, and hid the tie of a discharge and its cancellation.
  The model's property test found it, and with another seed two more ties that this count hid. It now applies only to a tie with an original, which is also tried first.
- Starts were compared as instants, so a resent admission was new after a change of time zone.
- A seed without an identifier adopted that of a later addition, and the deletion of that duplicate lost the allergy. The upgrade test found it.
- Only a row's first sending was kept. With one EVN-2, an addition, a deletion and the addition again lost the allergy. Its last sending now makes the pair unordered.
- The repeat of an order that 0.2.0 had misread counted as a resend, or as a tie, so it no longer corrected its seed. A model tester found it.
- A steward's withdrawal was the only candidate for the last row of its second, so one order of the tie before it was tried, and the kept reading was lost.
  A row that is known to be last is now folded after the tie.
- Within one message, the later row replaced the earlier. Two drugs under one order number, and one allergen with two types, are now two records.
- Seeds kept what LG4 had stored: 3 of 300 histories begun under 0.3.0 kept a deleted allergy. Such a revision is now seeded as the list row that it was.
- A model tester found seven further losses on a cluster. A time after its own arrival outranked later rows. One facility's row replaced another's entry, and so did a local code that equalled a
  standard one. A change with another drug and start, or a disjoint stay, replaced the record of its number. A steward's withdrawal covered a late row that it had not seen.
- Sources of kind `claims` ignored events at first, although their rows no longer had the revisions that had ordered them.

## Five further misreadings

| History | Reading | Rejected |
|---|---|---|
| A time without seconds or minutes | The row states its precision, and is unordered against later times within it unless one delivery orders them. | Inferring precision from a zero second, as for dates: one exact time in 60 would be misread. |
| An allergy recorded before a denial and first sent after it | Disputed. Lists with one EVN-2 are compared by their last MSH-7 for omissions. | Ordering by MSH-7: a resend would restore the allergy. |
| ORC-1 `OK` after an ending | A mention, which leaves the ending; another drug or a later start is disputed. | Reading it as a new order: a pharmacy's substitution would be disputed. |
| A06 after an emergency discharge | The ended visit and an open stay, disputed until the stay's discharge. | Reopening: the row may only correct the class. Disputing an A08 too was tried, and `RowLogTest` showed that it flags a plain update. |
| A04, A01, A11 | The emergency visit is restored as its own record. Two histories that expected no visit now expect it. | Reverting the one record: later updates of the cancelled stay would overwrite the visit. |

The other rejected options were not built.

## Across the upgrade

Release 0.3.0 imported a random prefix of each of 300 histories on three nodes. After the upgrade, compared with the same history imported afresh:

| The rest is sent by | Equal | Lacks a stopped course that 0.3.0 had replaced | Disputed | Wrong |
|---|---|---|---|---|
| This importer | 272 | 10 | 18 | 0 |
| This importer, with the prefix, shuffled | 293 | 7 | 0 | 0 |
| The importer of 0.3.0 | 290 | 10 | 0 | 0 |

The disputes that were inspected are "no known allergy" after a seed without a facility.

## Size

The code did not shrink. About 1,000 lines of special cases went, and the module, its gateway side and the seeds have about 3,600. The documented fields `instance`, `order`, `tie`,
`reissueRevision` and `clock` still need their steps for results, fills, FHIR and CSV. Making results events too would remove the largest of them.

## Tests that changed

Eight same-second cases moved to `same-second-histories.txt`, each with the facts for one file and for separate files. Possible resends now expect the effective reading with
its item. Two cases in which EVN-2 and MSH-7 disagree expect the order of EVN-2 instead of an item. Two reader tests that picked the highest revision now check the events, and
`ReductionTest` has their histories. The HL7 samples open one item, because their A03 and A13 have one visit and one time, in separate files.
