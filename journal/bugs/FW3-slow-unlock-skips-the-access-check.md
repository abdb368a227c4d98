# FW3: A slow unlock skipped the check of the tablet's access

**Who found it.** A model, when a browser test failed on a loaded machine.

**How it showed.** A revoked tablet that was set to work offline unlocked and kept its patients, although the cluster was reachable.

**Cause.** The 3 s for the check ran during the passphrase's derivation, which can take longer and occupies the same thread. A check that started after the unlock found an active session and did nothing.

**Fix.** The 3 s start once the key is derived, and a late check still runs and ends the session.

**Test.** `lock-browser.test.ts` ("an unlock asks a reachable cluster"), with the check delayed past the unlock.
