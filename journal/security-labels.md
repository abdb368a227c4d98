# Security labels

**Problem.** Release 0.5.0 dropped `meta.security` and HL7's confidentiality fields, so a 42 CFR Part 2 diagnosis reached a tablet unmarked (USE1).
Users must import their files again to get the labels, and that must neither contradict nor dispute the stored records.

| Option | Outcome |
|---|---|
| A qualifier | Rejected on paper. Rules, chart series and reducers compare qualifiers, so a labelled repeat would be another statement. |
| A field that is part of the content | Rejected on paper. Where arrival orders versions, a labelled repeat of an old version would be new content and take effect. |
| A field outside the content | Chosen. Every stage of filing takes a labelled repeat for a redelivery. |

A redelivery is often dropped, so three places add its labels:

| Record | Where | Rule |
|---|---|---|
| A version | `CompletedRecords`, after filing | The highest revision with the row's content gets a labelled copy. |
| Its variants | `Recodings`, `DetailVariants` | A copy with further labels replaces the others, and unequal labels are joined. |
| An HL7 visit, order or list item | `SentRows`, `Reducer` | The row gains the labels, and a reading has those of all rows of its record. |

No earlier entry has a label, so none of this needs an engine feature.

**Check.** `RecordHistoriesTest` imports its histories with labels, also after an import without them. Facts and items must be as expected, and every fact labelled.

**Limits.** A label restricts nobody yet. A Patient's label reaches only the resources of the same import. A finding that confirms a labelled item has no label, nor has the worklist's summary.
