# K52: A revoked token worked on a lagging or partitioned node

**Who found it.** A model tester, from what the journal and the manual of 0.2.0 recorded.

**How it showed.** It could read the status, vouch, compact and start a backup, and the node published a revoked key.

**Cause.** These routes checked only the node's own catalog.

**Fix.** They, the bundled rules and the key set now commit a barrier first. A node without a quorum cannot tell a revoked token
from a valid one, so it accepts only `adminToken`, and answers a user with 503 and its `waitingFor`. That is also as much of O10
as is safe: its script still fails, because it expects 200.

**Test.** `CallerConfirmationTest`.
