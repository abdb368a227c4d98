# RD3: One changed byte cost the Java tablet's unsent actions

**Who found it:** a model reviewer.

**How it showed:** A [checksum](LA20-tablet-file-corruption.md) detected the damage, but the only remedy was to delete the file.

**Cause:** Each action was stored once.

**Fix:** Each file has a copy, written first and without packages, which a load reads if the file is damaged.
Against a lost encryption key, an encrypted storage also keeps each pending action sealed to the cluster, as a relay would send it. That copy needs no key of the tablet, and `relayActions` uploads it.

**Cost:** Twice the synchronous writes for each action and save, and four times with a key. The sealed copies show the ids of the device and its clinicians, and the relay grant, without encryption. They omit decided actions, so they [close the gap](YS2-restore-blocks-sealed-copies.md) that a restore leaves without filling it.

**Test:** `TabletTest.anActionIsLostOnlyIfItsFileAndTheCopyAreDamaged` and `noFlippedBitInTheStateFileChangesAnAction`; `RelayBatchTest.sealedCopiesSurviveTheLossOfTheStorageKey` and `TabletHandoverTest.anotherDeviceRelaysTheSealedCopiesIfTheKeyIsLost`.
