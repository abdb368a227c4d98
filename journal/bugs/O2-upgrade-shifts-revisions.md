# O2: The upgrade shifted HL7 revisions

**Who found it:** a model tester.

**How it showed:** A resent original undid its correction, a new correction lost, and a split was merged again.

**Cause:** 0.1.0 read times in the source's zone, and 0.2.0 in the offset of MSH-7.

**Fix:** `earlierReading.revision` gives the shift, and the gateway compares stored revisions on the present scale. Keeping each
record on its first scale fails once 0.2.0 has added a revision. An identity event repeats one of 0.1.0 if it has its kind and
differs by whole half hours, up to 14. A new unlink within that shift after a link of 0.1.0 can still seem older.

ADT lists were at first compared without the shift: a list did not restore an item that 0.1.0 had deleted shortly before, a repeated
list undid such a deletion, and "no known allergy" hit the wrong items. They now use the same scale. The shift also uses the zone that the
source had under 0.1.0; no test covers that.

**Test:** `ImportUpgradeTest` and `TwoUpgradesImportTest`, on data that the unchanged releases wrote: the cases east and west, and the merge.
Expected to fail: `UnlinkAfterUpgradeTest#unlinkFollowsALinkThatWasReadInAnotherZone`. A fix needs the event to carry its earlier reading, as a record does.

**Since 0.4.0.** The remainder is flagged: see [split-targets-and-placeholders.md](../split-targets-and-placeholders.md).
