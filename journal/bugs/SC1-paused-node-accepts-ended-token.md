# SC1: A node that was paused across a change of the secret stored writes of an ended token

**Who found it.** A model tester, in the fix of [SB1](SB1-stale-secret-wins-tie.md).

**How it showed.** The resumed node answered 200.

**Cause.** Only its readiness, which is updated every 100 ms, depended on the secret.

**Fix.** A topology that replaces the secret sets a log register, and each proposal is void if its node had not applied that topology. A node that has applied it proposes nothing.
The cost is one condition per entry. [OD2](OD2-paused-node-accepts-ended-token-for-removal.md) covers requests without a proposal.

**Test.** `LogWriterTest`, for the register and the condition. The test and the tester's script fail without the fix, and pass with it.
