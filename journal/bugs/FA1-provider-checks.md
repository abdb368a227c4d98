# FA1, FA2: A node's clock, or one status 5xx, disabled the provider's checks

**Who found it.** Model testers, by reading. Both were reproduced in process only.

**How it showed.** A node whose clock was wrong refused valid ID tokens, so as the leader it confirmed no clinician (FA1). After one status 5xx, a refusal at the next recheck, 15 minutes later, was ignored for 7 days (FA2).

**Cause.** The library compares `iat` and `exp` with the local clock. A status 5xx can follow the rotation of the refresh token, so a later `invalid_grant` proves nothing.

**Fix.** `iat` and `exp` are compared with the cluster's clock. A check that leaves its refresh token in doubt is repeated after 2 s, and an acceptance ends the doubt.

**Left.** A clinician who is disabled while every such request fails keeps the stated 7 days, because that refusal cannot be told from that of a used token.

**Test.** `ProviderSignInTest#anIdTokenIsCheckedByTheClustersClock`, `#aCheckThatMayHaveUsedUpItsRefreshTokenIsRepeatedAtOnce`.
