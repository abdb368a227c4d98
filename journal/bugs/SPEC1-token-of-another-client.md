# SPEC1: A token of another client signed in

**Who found it.** A model tester.

**How it showed.** Another client's access token gave an admin session and a device token, also on Keycloak.

**Cause.** The library checks only that `aud` contains the client.

**Fix.** A claim that names the requesting client must name this one. A token that the caller presents must also have no other audience, and no claim of an access or logout token. A token from the token endpoint may have further audiences, since some providers always add one.

**Earlier data.** The audit trail has each sign-in's subject, but not its client. A device that was registered in this way has no refresh token, so it expires 7 days after the upgrade (RC19).

**Test.** `ProviderSignInTest#onlyAnIdTokenOfThisClientSignsIn`.
