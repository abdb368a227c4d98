# SPEC8, RC20: A reused user name inherited access

**Who found it.** A model tester. RC20 was a recorded limit.

**How it showed.** Another person with a former clinician's user name got their packages and storage key. A revoked user could sign in under a new name, and no revocation kept a clinician from signing in again.

**Cause.** Only the user name identified a person.

**Fix.** The catalog binds each name to an issuer and a subject, and lists each subject's names. Both are credentials, so `restore --keep-tokens` applies their changes. An administrator can revoke an account, or release its name. A successor's storage key derives from their subject too, so a restore that loses the release gives the same key again.

**Earlier data.** A name without a binding belongs to the subject in its last `signInWithProvider` audit record, and keeps its storage key. Those records also show a reuse under 0.4.0, which nothing flags.

**Cost.** A first sign-in scans the credentials. After a change of issuer or subjects, each name needs a release.

**The rest of RC20.** After a sign-out from the console, the provider's cookie signed in whoever next used that browser. The console now opens the provider's logout page, and since that may be missing or go unconfirmed, its next sign-in asks for the credentials. `SingleSignOnTest` shows both on Keycloak.

**Test.** `ProviderSignInTest#aReusedUserNameNeedsAReleaseAndGetsAnotherStorageKey`, `#aRenameDoesNotUndoARevocation`, `#aRevokedAccountLosesItsTabletsAndCannotSignIn`, `AccessLifetimeTest#theLastSignInOfAnEarlierReleaseOwnsItsUserName`.
