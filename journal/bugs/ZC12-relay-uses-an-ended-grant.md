# ZC12: After a change of `adminToken`, a Java tablet's sealed copies could not be relayed

**Who found it:** a model tester. Release 0.4.0 has no sealed copies.

**How it showed:** A tablet lost its storage key after that change. `relayActions` got 403 also under the same device id, so two findings were lost.

**Cause:** The relay always sent the grant that the tablet had fetched at its first sync.

**Fix:** A carrier with the same device id sends its own current grant. Another device id still cannot relay them, as [Security](../../docs/security.md) says: fetching the keys again would cost every start of the tablet a request, and still miss a change while it is offline.

**Cost:** None known.

**Test:** `RelayBatchTest.aCarrierWithTheSameDeviceIdUsesItsOwnGrant`, seen failing. The tester's script passes.
