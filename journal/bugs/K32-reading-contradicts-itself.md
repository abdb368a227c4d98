# K32: A repeated import contradicted the earlier release

**Who found it:** a model tester, from the project's own notes.

**How it showed:** One OBX was two contradicted facts.

**Cause:** Translators had to reproduce each former reading, and missed one.

**Fix:** They no longer do. The gateway replaces the variant of the same revision, code and value that was stored before the
upgrade. That costs a chart read per repeated record of an upgraded source. A variant with another drug or number stays as a
contradiction.

**Test:** `ImportUpgradeTest`, on data that the unchanged releases wrote: the third triplet. 
