# W15: Tablets had only 8 of a version's watermarks

**Who found it:** a model reviewer.

**How it showed:** With more than 8 needed sources, neither tablet could show every watermark that a version is pinned to.

**Cause:** The incremental sync abridged them, to save bytes.

**Fix:** It sends the same versions as the compact sync. Content tags differ from those of 0.4.0, and no version counts as `unchanged` against a package of an earlier engine version, so the first sync after the upgrade replaces every abridged copy.

**Cost:** By the schema, each further source adds its id, 2 bytes and a difference of 1 to 6 bytes to a version, before compression; the ids repeat in every version. A renewal has no versions. The first sync after the upgrade downloads every package.

**Test:** `IncrementalSyncTest.aVersionHasTheWatermarksOfAllItsSources`.
