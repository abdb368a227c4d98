# Filing a record under the right patient

## Problem

In 0.1.0 a patient id was the first PID-3 without its authority, and a result's id had its order number without the namespace. Synthetic
files showed another hospital's patient filed on a chart, another laboratory's cancellation deleting a result, and a reversed death that kept
every alert off. Each import exited with 0. Two constraints shaped the fix: a correction sent after the upgrade must find the record that
0.1.0 stored, and the importer may hold only its source's token.

## Identifiers

The rejected options were reasoned through, not built.

| Option | Why not |
|---|---|
| Always put the authority in the id | No correction finds its stored record, and every existing link breaks |
| One home authority per source | A source that mixed authorities before the upgrade loses the others' records |
| The importer looks up the old id first | A round trip and a second directory read for ever, not atomic, and a sender that omits the namespace in a correction misses the record |
| **The first authority to use a number keeps the plain id** | Chosen. The directory entry is loaded anyway. Its cost: which of two patients gets `NUMBER^AUTHORITY` depends on arrival. |

A record stored without a namespace is adopted by a row for the same member, or for the same time of day, which is a correction of the
patient. A namespace that is only inferred (MSH-4, a FHIR base URL, the patient of a fill) separates different members only. Otherwise a sender that
spells it two ways would lose its own corrections.

## Demographics

The comparison moved from the importer to the ledger, because a source must not read members, and because the read and the write now
share one entry. "Last writer wins" would make sources that disagree overwrite each other with every message, so the merge is three-way:
a member's field changes when a source changes its own value. Earlier values stay accepted, or importing an old file again would quarantine it.

Wrong guess: a name that is a subset of another counted as the same name. A file with a blank given-name column then matched every relative, and
shortened the member's name. One word is now only a partial match.

## Versions without an order

Bill, reverse and bill again on one day, a FHIR order that is resumed without `lastUpdated`, and a resource recreated after an undated deletion
are one fault. Plain arrival order revives a fill whenever an old file is imported again. Detection within a file misses the daily files that real
sources send. So a row names the revisions that its source cannot order, and the gateway reads the record's history only if the highest is among
them. New content wins; a repeat that would retract or restore the record is ambiguous and is quarantined.

A repeated final after a deletion is quarantined for the same reason. The first version reused the id of the report's earlier item, which the
catalog never reopens; the test over all arrival orders failed in 2 of 42 cases.

## Time zone

A time without any zone is quarantined if the source has none. Loading it with the precision of a date was considered: it guesses nothing, but two
results of one day then have no order, and a later replay contradicts them. MSH-7's offset wins over the source's zone, except `+0000`, which
interface engines stamp on local times.

## Found by running the upgrade

Importing a file again after the upgrade doubled each result that had two codings, since the reader now keeps both. A revision that only
adds codings now replaces its earlier form.

A resent record whose reading changed otherwise (a text-only concept, a food allergy, an order with a validity period) showed both readings as a
contradiction. Letting any later import replace a variant that 0.1.0 stored would hide a source that changes a value without a new version.
So the readers mark each place where they differ from 0.1.0, translate such a record twice, and send both. The fact stores a digest of the
former reading and replaces only that variant, if it precedes the upgrade. The sample and case files, imported by 0.1.0 and again after the
upgrade, gave 3,971 facts and no contradiction. An HL7 field whose preferred code is in its third triplet, which 0.1.0 did not read, is not covered.

## Messages without facts

Schedules, queries and reports with only a PDF were acknowledged and dropped. As open quarantine items they would hold the watermark or flag their
patient; as resolved ones they would fill the catalog of every node and slow the list of open items. They have their own table in the partitions.

## Cost

Wall seconds of `cireda import` into one node, alternating, on a machine with a load average of 14 to 59. Patients are unlinked.

| Input | 0.1.0 | Registration before each batch | 0.1.0 | Registration while the next batch is read |
|---|---|---|---|---|
| 1,500,000 claim rows | 6.8, 6.5, 5.4, 5.3 | 7.8, 6.1, 5.9, 5.9 | 7.5, 8.0, 5.5, 5.8 | 6.6, 6.6, 6.0, 5.5 |
| 100,000 ORU messages, 40,000 patients | 6.8, 6.9, 7.1, 6.9 | 10.9, 10.3, 10.0, 11.0 | 6.6, 7.3, 6.7, 6.3 | 12.6, 7.6, 8.7, 8.1 |

Rows without demographics make no further request; the importer's CPU time for them rose by about 8%. The last column also has precompiled patterns.
Bypassing HAPI's `Terser` for absent components gained nothing measurable and was reverted.
