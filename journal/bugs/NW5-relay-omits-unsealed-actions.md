# NW5: A relay reported success although actions had no sealed copy

**Who found it:** a model tester, by reading the code.

**How it showed:** A Java tablet queued an action before its author's key had arrived, as after an upgrade without a connection, and lost its storage key. `relayActions` of `sealed` uploaded nothing and reported no failure.

**Cause:** Without the key, nothing was written to `sealed`.

**Fix:** A marker without content is written instead. The relay uploads the other actions, and then fails with the number of markers. Such an action still needs the storage key, since a copy without a key would prove no author.

**Cost:** A new kind of entry in `sealed`.

**Test:** `RelayBatchTest.aRelayReportsTheActionsThatPrecededTheirAuthorsKey`, seen failing.
