# VX4: A restore without `--keep-tokens` readmits a provider's user

**Who found it.** A model tester, on a real node with a mock provider.

**How it showed.** An account was revoked after `T`, and the archive had that change. After `restore --until T`, the person signed in. With `--keep-tokens` they got 401.

**Cause.** Only `--keep-tokens` applies later access changes. Without it a new secret ends every token, but a provider's user gets another by signing in.

**Fix.** Every restore applies the later changes of accounts, subjects, `sso:` users and access limits. It also [holds sign-ins](RC21-backup-revives-tokens.md) until it is confirmed.

**Cost.** With such changes, a restore of a backup needs the space of one more copy.

**Test.** `RestoreSetupTest#aRestoreWithoutTokensKeepsAProviderUserRevoked`. It revokes a console user, which needs no provider.
