# Feeds: turning files and messages into revisions

The ledger takes rows with a record id and a revision, and the highest revision wins in any arrival order.
No input format supplies that pair, so each reader derives it. Timings are from a 32-core machine with a
load average of 50 to 70 from other work; they show direction only.

## Revisions

**HL7 results.** A resent final carries a new MSH-7, and OBR-22 is often blank (it is in the sample
preliminary and final pair).

| Order by | Fails when |
|---|---|
| MSH-7 | A resent final undoes its correction. |
| OBR-22 | It is blank, or present in only one of two messages. |
| Status, then time | A lab re-reports a corrected or deleted result as `F` with a later OBR-22, and is ignored. |
| Tiers: pending, preliminary, undated final, the rest by time | An undated final follows a `D` or `W` under the same key. |
| Tiers, and a reissue of new reports (chosen) | A deletion is the first version that the ledger sees, and an undated final follows. That cannot be told from a resend, so it is quarantined (below). |

No total order of single messages can work: an undated final must rank below a correction, a correction below a later
deletion, and the deletion below a new final. Only the record's history tells a new final from a resend.

| Where the history is read | Why not |
|---|---|
| Nowhere: the patient id in the key | Repairs `W` only, and after an A40 a correction would no longer replace its original. |
| The importer, after each commit | An audited read of a whole chart per undated result. It cannot find the other patient of a `W`. |
| The chart, when it is resolved | A fact would become effective without arriving, which the test for changed facts relies on. One chart does not show the other patient either. |
| The record directory (chosen) | |

The gateway already reads the record's directory entry, serialized per source and across patients. The entry now keeps one
copy of each distinct undated final, and the gateway adds a row at `reissueRevision` to the same log entry. Charts and apply
are unchanged. `ReissueTest` runs 42 message sequences in every arrival order.

A resend that overtakes its own original is reissued at too high a revision. At first that row was only retracted, and only if
the original preceded the deletion, so it could outrank a second deletion or a newer report. The entry now also keeps the highest
revision that was sent and the highest that was added, and the gateway stores the true latest version again above an added row
that wrongly outranks it. A correction that arrives before every deletion and undated final of its record has no copy in the
directory, so in that one case the gateway reads it from the chart.

**A final after a deletion without an original.** At first it stayed withdrawn and the docs said so, which hid a result if it was new.
Nothing in the two messages decides the case.

| Option | Result |
|---|---|
| Take it as new | A resent final undoes its deletion. |
| Refuse it, so that the importer quarantines the message | Depends on arrival order: if the final comes first the deletion is refused, and an original that is merely late, as in concurrent batches, needs a manual replay. |
| Store it, and let the gateway open a quarantine item in the same entry (chosen) | The open items are a function of the set of messages, and close when an original, a correction or a later deletion arrives. The item has no content, and an MLLP sender is told only that the message is saved. |

**Order cancellations.** OBR-25 `X` without OBX segments is a prefix retraction, which a chart applies to one patient id. It missed
results sent before an A40, and the reissue logic never saw it.

| Option | Result |
|---|---|
| Charts apply a prefix to all of a member's ids | Changes past answers, or needs an engine version. |
| The importer repeats it for the member's ids | Misses a cancellation that arrives before the link. |
| Each result also sends a prefix retraction at revision 0, so that the directory knows the order's patients | Needs no change to the ledger, but shows a retraction in the history of every order. |
| Each result names its `groupPrefix`, and the directory lists the group's records (chosen) | One more directory entry per order; the cost was not measured. The directory treats the cancellation as a retraction of each result. |

FHIR components are a group too. A deletion used to retract the first eight and leave the rest.

Allergies, diagnoses and procedures in ADT messages have no key without the patient id, so a group cannot serve them. The importer repeats their
deletion for the ids that the source itself has merged. After a link or a steward's merge the source still has both records, and the other one stays.

**Lists in ADT messages.** Every A08 repeats AL1 and DG1. With the message time as the revision, each repeat
changes a recommendation's evidence, so offline actions would conflict for nothing. The revision falls
with time instead: the first report stands until an action code changes it.

**Records that shrink.** An adjusted claim may drop a diagnosis or a line. Each diagnosis column is a
slot, and an adjustment retracts its blank slots, which needs no state and holds in any order. The
number of lines is not known from a row. The importer first read dropped lines back from the ledger after the new version
committed, which left them effective whenever the original arrived later. Two stateless replacements were considered:

| Option | Cost |
|---|---|
| A group id on every fact, where the group's highest revision wins | Bytes on every line. It does not fit an HL7 order, whose results are corrected one by one, or a claim that replaces another id. |
| A retraction of a record id prefix (chosen) | One row per later version. A chart that has one pays a lookup per record and distinct prefix length; any other pays one flag test per fact. |

The test for this also showed that a replacement claim without `meta.lastUpdated` compared its `versionId` with that of
the claim that it replaces. It now outranks every version of that claim.

**Duplicate reviews.** An action got a second retraction review in two cases, both reproduced in `RareInterleavingTest`.
After a merge, a retraction and a split back, the first member saw the retraction as news, although the second had raised it;
imported facts are now left out of that entry's check. And a second retraction of a retracted record counted as a
replacement; now only an effective revision can be replaced. The simulation bounds an action's reviews by its replaced revisions.

**Ended orders.** 1,722 of the 1,745 orders in the bulk sample are `stopped` and have no `meta.lastUpdated`.
Without an end they would count as taken for ever, and an invented end would be shown as evidence, so they are negated.

## Identity events

The first design added an unlinked id to the other member, and used a digest of the message as the change
id. Working through a repeated file showed the fault: an A24 that needed no merge the first time merges the
second time, while its A37 is skipped as already applied. Now every join is a recorded merge, through a
transient member if necessary, and the change id holds the pair, the event time and the kind. The ledger's
history then says whether an event is old, and whether an A37 follows a link or a merge.

## Libraries and validation

HAPI FHIR parses one resource at a time, cut from the bundle by Jackson, because HAPI holds a bundle whole.
Jackson alone is faster (1.9 against 11.6 µs a resource) but would read `ValueQuantity` as an absent value.
HL7 uses HAPI's generic segments: the samples span versions 2.4 to 2.8, and the fields read keep their positions.

The importer has no copy of the cluster's validation. It bisects a refused batch and quarantines what
the cluster refuses alone.

## Damaged files

409 variants of eight files (encodings, line ends, separators, title rows, dates, numbers) found two kinds of
silent misread, both in delimited files: ids exported as `-1000006.0`, which made new patients, and
full-width digits, `NaN` or `#DIV/0!` stored as text results. The digits are now normalized and the others quarantined. Reading the
code found a third: an unclosed quote in the last column takes the following rows into that field.

## Throughput and memory

3,000,000 claim rows for unlinked patients on three local nodes. "Native" posts the same rows as
JSON encoded beforehand, 5,000 to a request and 12 requests in flight, and excludes start-up.

| Importer | Import, s | Native beside it, s | Peak RSS, MiB |
|---|---|---|---|
| 2,000 rows a batch, default heap | 11.6 | 7.8, 6.9 | 1,325 |
| The same, 96 MiB heap | 18.2 | | 311 |
| The same, 512 MiB heap, parallel collector | 18.1 | | 411 |
| 5,000 rows or 4 MiB a batch, 512 MiB heap (kept) | 15.7, 12.5, 12.3 | 7.3, 7.4, 6.6 | 625 to 646 |

That is 0.46 to 0.59 of the native rate. A one-row import took 3.7 s under the same load, so start-up is
a large part of the gap. The guess that parsing on one thread would limit the rate was wrong: the largest item in
a profile was JSON encoding, which already runs in parallel. Larger batches helped the native sender (8.9 s at
2,000 rows) and made no difference to the importer that the noise let through. Bounding batches by rows
alone was a mistake: a FHIR claim is many times the size of a CSV row.

Repeated at `6797d33` with pinned nodes on a lightly loaded machine, alternating: native 6.5, 5.7, 6.1 and 6.0 s;
import 9.5, 8.7, 9.9 and 9.2 s. That is 0.62 to 0.68 of the native rate.

## Reused sequences

The web tablet renumbered its queue after 409 `sequenceReused`, while the Java tablet failed on every later sync. Failing strands
decisions that a clinician made, so both now renumber. That is safe only for actions that the cluster provably lacks. Every request
starts at the first pending action and is atomic, so a refusal of that action alone proves it for all of them. The exception is a
placeholder for an action lost in a restore: after a second restore from a later backup it meets its original, and the web tablet
would have sent the saved decisions behind it a second time. Such a placeholder is now dropped.

## Client failover

A paused gateway accepts TCP connections and then says nothing, like a slow one. A timeout short enough to
escape it would abort every slow request, so the transport hedges after 400 ms and keeps the first attempt.
With 50 empty syncs a second, each on a new connection, the worst wait was 79 ms without a fault, 422 ms with a
follower paused, and 561 and 593 ms with the leader paused. The delay has since risen to 900 ms; see
[the sync path](sync-path.md#overload-fed-itself).

## The speed of an HL7 import

The patient check had made it slower than in 0.1.0. The reading thread was the limit, and HAPI's parser alone took a third of its translation.
Splitting components only when they are read brought 100,000 ORU messages level with 0.1.0 (7.8 and 7.7 s against 7.6 twice; a third pair met
other load). HAPI still unescapes, and a test compares both on random segments. With messages also translated in parallel, on a quiet machine,
alternating: 6.3, 6.5 and 6.8 s against 7.7, 7.9 and 7.8. The importer uses about 40% more CPU time than 0.1.0's.
