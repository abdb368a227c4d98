# G4: Small compact syncs hung a node, also with a revoked token

**Who found it.** A model tester, on 0.2.0.

**How it showed.** Sixteen requests of 284 bytes kept `/health` from answering.

**Cause.** The copying of G3 is quadratic, ran on the event loops, and preceded the check for a revocation.

**Fix.** The fix of G3. A token that the node's catalog shows as ended now gets 401 from its headers, at the cost of one cached
look-up per request.

**Test.** Those of G3, and `HttpsServerTest#refusesRevokedTokenBeforeItsBody`.
