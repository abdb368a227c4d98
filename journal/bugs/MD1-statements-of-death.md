# MD1, RD7, REV1, REV2, MATCH6, MATCH11: A death stayed with, or returned to, the wrong member

**Who found it:** model testers and a model reviewer, on 0.4.0.

**How it showed:** An edit of a merged member's death did not reach its survivor (MD1), and a split then left the living member deceased (RD7). A removed date
returned through another source, a link or a merge (REV1). A death before the birth reached a member by a link (MATCH6), or blocked a reversal (REV2). `alive`
on a survivor erased the merged member's death for good (MATCH11).

**Cause:** A member stored only the resulting date. Twelve classes set it, and each split inferred its author from the member's versions.

**Fix:** A steward's statements and removed dates are stored with the member that the request names, and confirmations with the patient. `FamilyDeaths` derives
the date from them and the reports, on every path. Where a split cannot tell whom a steward meant, an item disputes the death.

**Changed behaviour:** A removed date stays removed even if its source withdraws the report and sends it again, as the manual said; `RepeatedSplitTest` had
modelled the opposite. After a merge of two deceased members, the date is a steward's or else the first that was reported, and need not be the survivor's.

**Stored data:** `EarlierDeaths` infers the statements of 0.4.0 once, when a write first concerns the member, and keeps its death. The upgrade disputes
one that they do not support (RD11). Previews as of 0.4.0 keep the old inference
(`EarlierSplitDeaths`).

**Test:** `DeathModelTest`, `DisputedDeathTest`, `DemographicsTest.removedDeathOfAMergedMemberLeavesItsSurvivor`.
