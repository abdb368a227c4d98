# A recall was confirmed before its deletion was stored

**Who found it:** a model tester.

**How it showed:** The package returned after a restart.

**Cause:** `held` came from memory.

**Fix:** It lists a recalled package until the state is saved.

**Test:** `TabletTest.aRecallIsNotConfirmedUntilItsDeletionIsStored`, and the test of that name in `RestoredClientTest`, on a real node.
