# RD3: One changed byte cost the Java tablet's unsent actions

**Who found it:** a model reviewer.

**How it showed:** A [checksum](LA20-tablet-file-corruption.md) detected the damage, but the only remedy was to delete the file.

**Cause:** Each action was stored once.

**Fix:** Each file has a copy, written first and without packages, which a load reads if the file is damaged. A lost encryption key still loses the actions: without it, nobody can read them.

**Cost:** Twice the synchronous writes for each action and save.

**Test:** `TabletTest.anActionIsLostOnlyIfItsFileAndTheCopyAreDamaged` and `noFlippedBitInTheStateFileChangesAnAction`.
