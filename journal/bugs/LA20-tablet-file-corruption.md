# A changed byte in the Java tablet's files is not detected

**Who found it:** a model.

**How it showed:** An action file with one changed byte in an id loads without an error.

**Cause:** `FileTabletStorage` writes `state.json` and the action files without a checksum, so a change that still decodes is accepted.

**Fix:** None; the bug is open.

Expected to fail: `TabletTest#detectsAChangedByteInAnActionFile`.
