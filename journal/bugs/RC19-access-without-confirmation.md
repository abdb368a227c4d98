# RC19, SPEC3: Access outlasted the provider's confirmation

**Who found it.** A model tester. RC19 was a recorded limit.

**How it showed.** A tablet synced without end if its sign-in gave no refresh token, or if each recheck failed with an error other than `invalid_grant`.

**Cause.** The deadline was a branch of two particular outcomes of a recheck.

**Fix.** Every sign-in stores a grant, with or without a refresh token. `GrantDeadlines` ends each token 7 days after its last acceptance or restore, without asking the provider, and also on a node without `oidcFile`. The token expires, so its sealed actions still upload. An administrator's own token for an `sso:` device has no deadline.

**Earlier data.** An `sso:` token without a grant counts its 7 days from the upgrade.

**Cost.** An outage of the provider, or of the whole cluster, of over 7 days makes every clinician sign in again.

**Test.** `ProviderSignInTest#everyUnconfirmedTokenEndsAfterSevenDays`, `AccessLifetimeTest#anEarlierReleasesTokenWithoutAGrantEndsSevenDaysAfterTheUpgrade`.
