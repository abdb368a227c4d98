# Leads on translating

| Lead | Result |
|---|---|
| A correction with only `versionId`; `hh` without `a`, also in `revisedAt`; an NDC on another type of claim; a rejected hospice claim; a denial by adjudication; a reconciliation on hold | X5, X2, X3, X4, E12, V9 |
| An allergy's text beside a coded substance; an abatement with only an absent reason; a `validityPeriod` of a month; a queued claim; a Medication entered in error | Each is read rightly or quarantined, and is a case of `RecordHistoriesTest`. |
| A DiagnosticReport entered in error | R20 |
| A second identifier in PID-3 with a nickname, or of type `MB` | R19 |
| A lab code mapped to a drug code | The map is accepted, and the rule is `cannotAssess`. |
| A cancellation, a correction and an equal final open an item in only one order | All six orders give the value and one item. |
| The deletion of an allergy of 0.1.0 with a third triplet | Finds it (`TwoUpgradesImportTest`). |
| A `reassigned` row redelivered during a wrong merge | Withdraws the other patient's record and opens an item (`RecordFilingTest.aMergeAloneWithdrawsNoRecordSilently`). |
| After a retraction, the first restatement to arrive gives an allergy its start | By reading, it does. Both starts are in the past, so no bundled rule differs. Not changed. |
| An update by IAM-7 of an allergy of 0.2.0; a merge after both versions of a claim | OB17, LC6 |
| A rejected claim that closes another care gap | By reading, X4's fix covers it: a rejected claim of any type states nothing. |
| Files as people save them | Of 71 variants of a CSV file, 38 gave the same facts, 31 a message with the cause, and 2 differed on purpose. |
| Random histories across both upgrades | See below. |

## Random histories across both upgrades

A model tester's generator made 1,500 histories, with ties, for sources in UTC, Chicago and Tokyo and messages with offsets from -06:00 to +05:30. HL7 went
through `cireda mllp`, and the rest through `cireda import`. Each history was split over 0.1.0, 0.2.0 and this release, its earlier part was sent again, and the result
was compared with this release alone. None of 832 as-of answers changed.

| Difference | Result |
|---|---|
| An item, mostly for versions with one OBR-22 or ORC-9, whose MSH-7 no earlier release stored, or for a record that 0.1.0 had quarantined | The patient is flagged. |
| An order whose original went to 0.1.0, which reads none, kept the start of its change, or its stop hid a new order | Addressed with OB7 and OB9; a test covers the start. |
| A resource that was created again before 0.1.0 imported its deletion | Now flagged (OB10). |
| A hold of 0.1.0; a list shortly after a shifted deletion | OB16, O2 |
| An undated denial that an earlier release read as a fill, repeated after the paid claim, retracts it | R21 |
| A patient's new name, or the reversal of a death, after 0.1.0 | The name could be dropped silently: OB11. The reversal is quarantined (O7). |

## The sample files

Imported with `--enroll` and `--watermark`, beside a current source of every kind.

| Files | Records | Quarantined, 0.2.0 | Now | Members with `cannotAssess`, 0.2.0 | Now |
|---|---|---|---|---|---|
| FHIR bundles | 1,414 | 0 | 0 | 1 of 3 | 1 of 3 |
| FHIR Bulk Data | 2,485 | 0 | 0 | 0 of 13 | 0 of 13 |
| HL7 v2 | 18 | 4 | 8 | 0 of 5 | 0 of 2 |
| HL7 v2, with the watermark sent afterwards | 18 | 4 | 4 | 0 of 5 | 0 of 5 |
| RIF claims | 295 | 0 | 0 | 0 of 3 | 0 of 3 |

Merged members count once. The one flagged member has a warfarin order that is over ten years old, and four messages are marked as test data. The only increase is four merges in files
without a final line break, which an import that states a watermark takes for truncated (LA4). Each ends in its MRG segment, where a cut could name another patient. Their patients are then not enrolled.

## Files as people save them

A tool rewrote small samples in 608 ways, and each went through its reader. The [earlier run](leads-loading.md#files-as-people-save-them) has manifests and rule bundles.

| Reader | Variants | As expected | Refused with the cause | Changed on purpose | Other |
|---|---|---|---|---|---|
| Delimited: observations, a mapped file, two RIF files | 255 | 180 | 63 | 11 | 1 |
| Mapping | 32 | 24 | 6 | 0 | 2 |
| HL7 v2: results, an allergy, a fill, a merge | 100 | 90 | 9 | 0 | 1 |
| FHIR Bundle | 62 | 46 | 15 | 1 | 0 |
| FHIR NDJSON | 59 | 42 | 16 | 1 | 0 |
| Code map | 46 | 36 | 9 | 1 | 0 |
| RxNorm's three files | 54 | 49 | 5 | 0 | 0 |

The others are kept as typed. A record id `7.001` may be grouped digits or an id with a point, and is not refused, unlike `7,001`. A mapping's system `NDC.`, or one in full-width letters, is a local system,
which the import warns of and the rules flag. A display keeps its no-break spaces.

## Tests against the code before their fixes

The feed tests were run on 0.2.0 (5bf3ff79) and on two later commits (503c3ba8, 16991926). Of the 94 cases of `record-histories.txt`, 81 gave other facts on at least one, and one
stopped the import. The other 12 passed on all three; most guard what already worked. So did 5 of the 23 closed cases of `upgrade-histories.txt`, on 16991926.
One of those, the text allergy, replaces `FhirReaderTest`'s check of the former reading, which the reader no longer computes. It fails if the ledger does not match `uncoded`.
