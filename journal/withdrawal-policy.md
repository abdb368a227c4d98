# One withdrawal policy, and resolutions that select a reading

A model's review found that the gateway stored its guesses as the source's revisions, and handled ambiguity in three ways: guess silently, drop and flag,
or keep and dispute. Resolving a drop-and-flag item lost the row (NEW4). One guess about merged claims had been fixed four times (LC6, LF1, LG1, LH2).

## Where a reading and a steward's withdrawal are stored

| Option | Result |
|---|---|
| At the next revision | Not built: a source that counts 1, 2, 3 sends that revision next, and its retraction would lose to the active variant there. |
| Under another record id | Not built: the source's next revision would not replace it. It is used only for a correction that fits several results. |
| **As a variant of the highest revision** | An active variant already prevails over a retraction. A steward's fact cancels one variant by its digest, and a redelivery is a duplicate of the cancelled one. |

Readings are read from the charts, not stored in the item, so the disputes of 0.3.0 have them too.

## Closing a dispute (NEW44)

Each kind of item had its own closing code, and most had none. Now the catalog indexes disputes by patient and record, and a batch that touches one
evaluates it against the chart with the batch added. A source without an open item reads nothing. A dispute that its own batch decides is not opened.
That hid two mistakes: a reading was stored below its batch's cancellation, or below a derived retraction, and its item was dropped as decided.
`RecordHistoriesTest` and `ReissueTest` caught them.

A retraction of one revision that two patients share withdraws it from both, and now closes its item. Release 0.3.0 kept the item open, but with no
effective fact it flagged no rule.

## Claims of merged ids (LF1, LH2)

The decision is now a function of the two ids' whole histories, not of the arriving row, so an original that follows its reversal restores the other id's
claim. `ClaimWithdrawalTest` tries every order. A delimited cancellation passes its code, because a retraction has none to compare. An adjustment with
another code used to replace the merged id's claim, and is now disputed.

## Claim ids of three patients (RA1)

Such claims had no directory entry. They now have one per id and content, so a source that numbers claims per patient writes as many entries as one with
unique ids. An entry keeps the last 100 equal claims.

Five alternating imports of 300,000 first-time claims with unique ids, on one node and four shared cores of a loaded machine, compare the whole of 0.3.0 with this build:

| Build | Seconds | The node's CPU seconds |
|---|---|---|
| 0.3.0 | 14.7, 11.6, 11.8, 8.5, 9.4 | 12.3, 7.0, 7.6, 5.0, 5.6 |
| This one | 17.2, 11.7, 12.1, 9.9, 10.3 | 15.2, 8.4, 7.9, 6.5, 8.1 |

Skipping the check for future versions did not close that gap, so it was a wrong guess at the cause.
In one profile of each, filing claims rose from 361 to 391 samples, and routing facts, which now looks for probable matches, from 13 to 52.

## Future times (V4, V5) and second draws (R10)

Using the lesser of OBR-22 and MSH-7 was rejected: a resend has a new MSH-7, and would undo a correction. A version that is itself ahead is not disputed, so
a source with a constant offset opens no item. Five minutes are tolerated, as for watermarks.

## What a second model found

It ran 49 histories on three nodes, one import per step. These lost a row without an item:

| Input | Cause | Change |
|---|---|---|
| A steward keeps the second of two draws, and both go | The first id ends with a slash, so it was read as a prefix of the second | An id that is itself a record is no prefix. A flag in the item was rejected: the items of 0.3.0 would lack it. |
| A row after a steward withdrew a future version | It was compared with that version's content and rank | Neither counts once the revision was disputed. This also checks the originals of claims again. |
| V4 in a file that is imported after the wrong time | Only the arrival was compared | OBR-22 is also compared with its own MSH-7. FHIR and CSV have no sending time. |
| A second draw that equals the first's uncorrected value | It was taken for a resend with another time | A corrected value identifies no record. |
| A patient's own change, dated before the row whose withdrawal was undone | The restoration has that row's revision | The change is disputed. Making it win needs a chart whose highest revision can fall. |

Still open: a lead of under five minutes hides a correction within those minutes; of two equal draws under one number, a correction of the second replaces
the first too; and an undated deletion that repeats an earlier one is ignored after a steward kept the content between them.

## Equal records of two members

An A08, A06 or `XO` with a known number, code and start, or an equal final result, moved the record to the patient that it named, with no item.
That is an inference: visit numbers may count within a patient, a start may be only a date, and a message may itself name the wrong patient. The first
person then lost a stay or a potassium of 6.8 and read as clear. All seven inputs of `DisputedRecordTest.anEqualRecordOfAnotherPatientIsDisputed` did so.

Both records now stay, disputed. A result still moves if the later report is a correction, or if the first is withdrawn (`W`), and ids that the source has merged
open no item. Two test cases had asserted the move, and now expect the dispute. The cost: a result that is resent under the surviving id before its A40 arrives needs a steward.

Earlier releases' moves (EM1) left a `reassigned` marker at the revision of the other patient's row. Seventeen histories were imported by each of the three releases. Besides the equal rows,
they showed that 0.1.0 and 0.2.0 also withdrew a *different* visit or order whose number another patient reused, and hid an admission behind another patient's earlier cancellation.
The upgrade flags all of these, unless the row was a later correction of a result, the two ids had one member, or the patient's own row withdrew the record.
It restores a result under an id of its own: a flag alone was tried first, but a repeat did not bring back 0.3.0's. A visit or order returns only with its repeat,
because a restored one would be missing from its number's row log, and its own discharge could not end it.

## Left as they were

- An undated final that follows a correction, with no original known, is saved below it and flagged. Making it effective needs a way to undo that when the original arrives.

## Earlier releases' losses

Each of 43 inputs that earlier releases misread was imported by the old release, upgraded and imported again:

| Data of | Wrong and unflagged before the pass over the charts | After |
|---|---|---|
| 0.1.0 | 5 | 0 |
| 0.2.0 | 12, of which 3 were faults of the new reducers' seeds | 2: a death before the birth, and a denied refill, whose alert stays |

An open item of those releases that lacks a patient or type now gets a second item when its row is imported again. A confirmation was first restored at the
revision of 0.1.0's refutation, where the repeated refutation outranked it and closed the dispute.
A retraction by "no known allergies" before 0.3.0 does not show its allergen type, so every one that retracted an allergy is flagged. It is not restored,
because the list's reducer would not know the restored fact. A death before the birth is not detected.

The reference model of the simulation now closes an item once fewer than two of its patients have the record. Tests that expected a dropped row with an item
now expect that row beside the item, among them two assertions of the fault test `ReissueWorkload`.

## A stop that 0.1.0 stored

Release 0.1.0 stored an undated stop and an undated hold alike, so an undated active version that arrives later may be a resend or a resumption. Release 0.3.0 dropped it
into quarantine. It is now effective and disputed: its alert shows, with `cannotAssess`, until a steward selects a reading. The reproduction script of O5 expects no alert, and fails.
An adapted copy expects the flag, withdraws the active reading, and then makes the original assertions.
