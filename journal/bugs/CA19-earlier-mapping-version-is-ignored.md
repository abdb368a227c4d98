# CA19: A claim imported under an earlier mapping version has no effect

**Who found it:** a model tester, on 0.4.0.

**How it showed:** A claim was imported with mapping `version: 2`, and its later version with a copy that said 1. The import exited with 0 and opened no item, and the added allergy raised no alert.

**Cause:** `Mapping.getRevisionOffset` ranks all of version 2 above version 1, and `MappingHistory` checks only files that the same machine has imported.

**Fix:** `MappingVersions` keeps each version above 1 in the cluster, under the layout's `recordId` columns. A lower one fails the file, or the replay, before its first row, which holds the watermark.
One version for the whole source was rejected, because a source may have a mapping for each kind of file.

**Test:** `MappingVersionTest`.

**Cost:** One lookup for each delimited file.

**Stored by 0.4.0:** It recorded no version, so the check starts with the first import under the current mapping. Importing the ignored files with that mapping makes them effective.
