# VX4: A restore without `--keep-tokens` readmits a provider's user

**Who found it.** A model tester, on a real node with a mock provider.

**How it showed.** An account was revoked after `T`, and the archive had that change. After `restore --until T`, the person signed in. With `--keep-tokens` they got 401.

**Cause.** Only `--keep-tokens` applies later access changes. Without it a new secret ends every token, but a provider's user gets another by signing in.

**Fix.** None yet. Apply the later changes of accounts, subjects and `sso:` users in every restore.

**Test.** `RestoreSetupTest#aRestoreWithoutTokensKeepsAProviderUserRevoked`, an expected failure. It revokes a console user, which needs no provider.
