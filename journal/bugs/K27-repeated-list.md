# K27: A repeated ADT list corrected nothing

**Who found it:** a model tester, from the project's own notes.

**How it showed:** A corrected date or allergen type was ignored, and an omitted allergy stayed critical without a flag.

**Cause:** The first report has the highest revision, and lists were not compared.

**Fix:** A later report that states something else is stored above it. Whether a list is a snapshot is agreed between the sites
(HL7 2.3, section 2.23.4) and no message states it, and the manual has told senders that omission deletes nothing. Deleting would
lose their allergies. So an omitted allergy, or diagnosis of the same visit, stays and is [disputed](../disputed-records.md) if a
rule can read it: the alert shows together with `cannotAssess`. A later list with the item, or its deletion, closes the dispute. A
sender of partial lists gets one item per omission. A diagnosis that an earlier release stored takes part once it has been listed
again. Procedures are not compared.

**Why it stays flagged:** A snapshot that deletes an allergy and an addition that leaves it are the same message.

**Second reading:** A second model, which did not write the fix, confirmed the ambiguity, for other reasons. HL7's description of IAM does assign AL1
to snapshot mode, and the action code `S` declares a snapshot. But neither gives the snapshot's scope: [one
vendor](https://hl7.docs.careevolution.com/concepts/snapshot_action_mode.html) keys allergies by encounter, and a source can carry several facilities'
lists. 0.2.0's manual also promised that an omitted item stays. The reading found a gap: a list with `S` was not compared at all, so its omission
opened no item. It now is (`RecordHistoriesTest`, "an allergy that a later snapshot omits is disputed").

**Test:** `RecordHistoriesTest`, the two repeated lists and the three omissions;
`UncertainFactsTest.aDisputedFactFlagsOnlyAnOutcomeThatDependsOnIt`.
