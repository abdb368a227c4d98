# SPEC2, SPEC4, SPEC5, SPEC6, SPEC9: Rechecks misread the provider

**Who found it.** A model tester.

**How it showed.** A rate limit starved the same tablets in every round (SPEC2). A refresh without an ID token counted as membership (SPEC4). One lost reply ended a healthy token (SPEC5), and so did a group overage (SPEC6). A failed fetch of keys discarded every rotated refresh token (SPEC9).

**Cause.** A round was one burst. A recheck either returned a verdict or threw, which dropped what it had learnt about the refresh token. `HttpURLConnection` sends a POST again when its connection closes.

**Fix.** A recheck returns the verdict and the state of the refresh token separately, and the checker stores both. Rounds are spread over their interval by partition, and a 429 is waited for and repeated. A refresh names its scope, and falls back on UserInfo. An overage is unknown, and a sign-in names it. `java.net.http` sends each grant once. A refresh token that the provider does not rotate is never marked, so its refusal always counts.

**Test.** `ProviderSignInTest#aRefusalAfterAFailedRecheckEndsTheToken`, `#leavingTheGroupEndsATokenWhoseRefreshNeedNotHaveAnIdToken`, `#everyUnconfirmedTokenEndsAfterSevenDays`. No test covers the spreading, which would need timing.
