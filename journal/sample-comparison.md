# The public samples under each release

**Question.** Release 0.4.0 disputes what 0.3.0 guessed. Does that change or flag ordinary input?

**Method.** A model tester imported each sample directory with `--enroll` into its own source, on three new nodes of each release (0.4.0 at aff2051f). One source of each kind had
scope `all`, and every source sent a heartbeat. The HL7 messages that are marked as test data were changed to production messages. Facts were compared field by field, and
recommendations and `cannotAssess` by rule. The terminology and value-set samples have no patient records and were not loaded.

Each cell is 0.3.0 / 0.4.0.

| Samples | Members | Effective facts | Quarantine items | Members with `cannotAssess` | Recommendations |
|---|---|---|---|---|---|
| FHIR bundles | 3 / 3 | 1,562 / 1,562 | 0 / 0 | 1 / 1 | 4 / 4 |
| FHIR Bulk Data | 13 / 13 | 2,311 / 2,311 | 0 / 0 | 0 / 0 | 0 / 0 |
| RIF claims | 3 / 3 | 1,124 / 1,124 | 0 / 0 | 0 / 0 | 0 / 0 |
| CCLF claims, which both refuse | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| HL7 v2 | 8 / 8 | 51 / 52 | 0 / 1 | 0 / 0 | 0 / 0 |
| Total | 27 / 27 | 5,048 / 5,049 | 0 / 1 | 3.7% / 3.7% | 4 / 4 |

No watermark is held. Both releases flag the same member for the same rule. Five members are deceased.

| Difference | Explanation |
|---|---|
| One more HL7 fact and one item, so that import exits with 1 | A discharge and its cancellation have one time and are in separate files, so nothing orders them. 0.3.0 kept the open visit; 0.4.0 keeps both readings and disputes them. |
| Six HL7 facts have another `revision`, and one has no `reissueRevision` | The ledger now derives visits, orders and list entries from their rows and numbers their revisions itself. The three that were inspected, two allergies and an order, have revision 1 instead of one computed from a time. |
| 143 RIF facts gain `codeName` | Reads now name codes that came without a display. |

The unmodified HL7 files were also imported, afterwards and into another source: 6 / 7 items. Four are test messages and two are identity changes of unlinked ids, in both releases.
The seventh is the same dispute.

**Limit.** With 27 synthetic members and few repeated versions of a record, this does not estimate the rate of disputes in a real feed.

The counts of 0.4.0 were the same at 3ce326a6.

## The release candidate

The comparison was repeated at e055a2d3, without the unmodified HL7 files. Facts (5,048 / 5,049), items (0 / 1), members with `cannotAssess` (1 / 1) and recommendations (4 / 4) were as above.
This run counted every listed member, which gives 11 for HL7 and 30 in all, in both releases. The differences above remain, and there are three more:

| Difference | Explanation |
|---|---|
| 1,745 orders gain `prescriber`, and 83 `directions` | They are now read for the chart. |
| One condition gains the qualifier `admitting` | The diagnosis type is now read. |
| The disputed visit has a `validTo` | Its own id has the discharged reading; the additional fact is the open one. |

## Releases 0.5.0 and 0.6.0

A model repeated the method on one node, at 5f222b59 and at 95a8531a. It then upgraded the node of 0.5.0 and imported the same files again.

| | 0.5.0 | 0.6.0 | Upgraded, and imported again |
|---|---|---|---|
| Quarantine items | 1 | 1 | 1 |
| Members with `cannotAssess` | 1 | 1 | 1 |
| Stale members | 0 | 0 | 0 |
| Recommendations | 4 | 4 | 4 |
| Effective facts of FHIR and RIF | 4,997 | 4,997 | 4,997 |
| Effective facts of HL7 | 24 | 24 | 24 |

The script missed one HL7 member, whose id has a space. The item is the dispute above. The last two columns have equal facts, apart from revisions and system times.
They differ from the first in the qualifiers and starts of encounters' diagnoses, the label `VIP` from PV1-16, and the comments on one patient.

The samples have few versions of a record, so the feed tests' histories were imported too: 707 messages and resources, all with labels, and many with coded units or a comment after PID.
Release 0.5.0 gave 362 facts and 78 items. The upgrade and a repeated import gave 369 and 82, and a further repeat changed nothing. Every fact had its label and unit.
Each new fact and item belongs to a case of a fixed bug. A first run found five disputed or reissued results that kept their earlier reading, one of them doubled; `CompletedRecords` now completes those.
