# Visits, orders and lists under inputs that they were not written for

A model that had not written the reducers sent about 80 directed histories, and 150 random ordinary ones, to three nodes. `records.md` has the first set of losses. This is the second.

| Input | Before | Now | Rejected |
|---|---|---|---|
| 0.1.0 stored `NKDA` as an allergen; another `NKDA` follows the upgrade | 87 of 150 patients disputed; 150 after a repeated import | Such a record is no seed, so its list's next row retracts it | A deletion with every denial: one more row per message, permanently |
| `NKDA` in an RDE | An allergy, and `cannotAssess` | No fact | Clearing the list: a pharmacy's copy may be old |
| A renewal under the same number, sent before its start | The current course vanished | It keeps the start | Two records: a discontinuation would end only one |
| CA or A11 that names the earlier use of a number | Cancelled the later use | The row carries its drug or admit time | |
| An emergency discharge, then A01 with the same number and admit time | Ignored | An open inpatient stay | |
| A readmission on the date of the discharge, under the same number | Replaced the first stay | Another stay | |
| Two allergens added under one IAM-7, and one deleted | Both deleted | The other is disputed | Keeping it unflagged: the second addition may have replaced it |
| EVN-2 or MSH-7 of 1900 or 1970 | Sorted before every denial | MSH-7 replaces EVN-2; without a usable time, quarantine | |
| A date as MSH-7, after a timed denial of that day | Sorted at midnight, and lost | No order if it arrived later. Local midnight counts as a date. | A precision field in the API |
| A03 without PV1-44 | Quarantined | Keeps the start; disputed until one is known | |
| A discontinuation without RXE that 0.2.0 stored as a retraction, imported again | 2 of 150 patients lacked the order, and 2 were disputed | The row replaces the seed | |

Once two facilities' differing entries were two records, a date that both corrected left the old entry behind, once per correction. A facility now leaves the shared entry that it corrects.

## Ordinary lists that opened items

| Input | Now | Rejected, not built |
|---|---|---|
| An RDE that repeats only some allergies | Outside ADT messages, a list's omissions mean nothing | |
| Another admitting diagnosis for a visit | It replaces the first | |
| Final diagnoses without the admitting one | It stays, with the qualifier `admitting` | Withdrawing it: a sender of partial lists would lose it unflagged |

## Left as it is

- An EVN-2 that is earlier than a denial, with a later MSH-7, is read as a resend. So is a time without seconds in the denial's minute.
- An A06 without PV1-45 after a discharge keeps that discharge, because it may reclassify the ended visit.
- An RDE that releases a hold without RXE or RXO is quarantined.

## A review of these fixes

| Input | Result | Change |
|---|---|---|
| An inpatient's A03, then an A01 with an earlier admit time | The rule for emergency visits erased the discharge | It requires a change of class |
| An A03 without PV1-44 under a reused number | It extended or replaced the other stay | Disputed if before that stay, or a day after its end |
| A repeated deletion with IAM-7 | It withdrew another facility's report, or another code of that id | Both stay disputed |
| A change or resend of an early renewal | It erased the current course | It inherits the start, as the renewal does |
| An A11 and an A01 with different admit times in one second (`records.seed=11`) | The admission was cancelled | Disputed |

A cancellation of an early renewal also withdrew the current course (TX8), because its row had no start. It now has one, and the fold keeps the order as it
was before each renewal.

Release 0.3.0 stored ORC-3 only as a label, so a message with that number alone missed the order. The first use of a filler's number at an upgraded
source now searches the patient's earlier orders. Releases before 0.3.0 stored no label, so their orders are [disputed](bugs/RD13-filler-number-misses-old-order.md).

## What held

| Input | Result |
|---|---|
| 150 ordinary histories, 1,887 messages | No item |
| 60 of them, split among three concurrent importers on three gateways | The facts of one importer |
| Ten years of daily lists of 12 allergies | 9.8 s, no item |
| A stay of 5,000 messages with up to 29 diagnoses | 11.1 s, no item |
| 3,120 procedures, each sent four times | 9.9 s, no item; one more message costs about 1 s |
