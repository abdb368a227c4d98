# A changed byte in the Java tablet's files was not detected

**Who found it:** a model.

**How it showed:** An action file with one changed byte in an id loaded without an error.

**Cause:** `FileTabletStorage` wrote `state.json` and the action files without a checksum, so a change that still decoded was accepted.

**Fix:** Each file has a CRC32C field, and a mismatch fails the load with the file's name. The packages are left out, because their signatures cover them and a damaged one must not cost the unsent actions. Files of earlier releases load unchecked until they are written again.

**Test:** `TabletTest.detectsAChangedByteInAnActionFile` and `noFlippedBitInTheStateFileChangesAnAction`.
