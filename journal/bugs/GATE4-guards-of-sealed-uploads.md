# GATE4, GATE3, GATE9, GATE13: Sealed uploads lacked the guards of a sync

**Who found it.** A model tester.

**How it showed.** A reassigned device's earlier token acted as the next clinician (GATE4). Concurrent relays exhausted the heap (GATE3). A revoked grant starved syncs (GATE9). A rejection quoted sealed content to its carrier (GATE13).

**Cause.** The routes were added beside the sync, whose guards were its own.

**Fix.** `Snapshot.checkCitedPackage` serves both routes. `Exchange` reserves working memory for every body outside the backfill. An upload is read as a stream, its grant is checked before any decryption, and one sender runs at most four decryptions. Only an action's author gets its `detail`.

**Earlier data.** An action that was forged in this way is stored like the successor's own.

**Test.** `RelayAccessTest`, `HttpsServerTest#aBlockingHandlersBodyReservesWorkingMemory`.
