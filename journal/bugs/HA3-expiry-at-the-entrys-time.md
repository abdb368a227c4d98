# HA3, GATE5, SYNC9: A request outlasted its token's expiry

**Who found it.** A model tester.

**How it showed.** A follower that was paused across an expiry answered with patient data (HA3). A long poll ignored the expiry (GATE5, SYNC9).

**Cause.** The expiry was checked at the plan's snapshot. Unlike a revocation it changes no register, so nothing voided the entry. The poll had its own check.

**Fix.** A condition can name the entry's own system time. Each entry requires a time before the expiry of its tokens, its sign-in code, or the token that it extends. The poll uses `Principal.findValidCredential`. A barrier before the plan was rejected, because a pause can follow it.

**Cost.** One condition in each entry of a token that has an expiry.

**Test.** `AccessLifetimeTest`, `RegisterMachineTest#aConditionOnTheSystemTimeReadsThatOfItsOwnEntry`.
