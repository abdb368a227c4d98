# REST5: A restore kept a token without its recheck

**Who found it.** A model tester.

**How it showed.** A clinician signed in after the restored time and was then disabled. The tablet still synced 30 days later.

**Cause.** `--keep-tokens` applies later credentials, but a grant is a row of a partition, and the checker visits only grants.

**Fix.** Before its first round, the checker gives each provider's token that was valid at the restore, and has no grant of its generation, a grant that was never accepted. It ends 7 days after the restore, like the restored ones. A token is the provider's if its id starts with `sso:` or its credential has `uses_provider`, which a sign-in sets on a device that an administrator registered.

**Earlier restores.** The same step runs after the upgrade, and ends the `sso:` tokens that a restore by 0.4.0 left without a grant.

**Test.** `RestoredStateTest#eachProviderTokenWithoutItsGrantGetsOneThatWasNeverAccepted`.
