# Single sign-on

**Problem.** Every user had a permanent token. A provider must end that, but must not be needed by a sync, or for 72 hours offline.

The options were compared by reasoning.

| Option | Outcome |
|---|---|
| Accept the provider's JWT on every route | A tablet would stop syncing minutes into the provider's outage, and revocations would no longer be ordered by the log. |
| The browser redeems the code | Needs CORS at the provider, a wider content security policy, and a public client. |
| A node redeems it, and issues the cluster's token | Chosen. Roles, audit and revocation work as before, and nodes keep no session. |

A console token has an expiry inside its MAC. Moving the credential's `expiresAt` instead would write a log entry per refresh, and keep a stolen token alive for as long as its owner works.
A refresh needs the current token too, so a revocation ends the refresh token.

A sign-in replaces a forgotten passphrase, so the provider's cookie on a lost tablet would have unlocked it. `prompt=login` is not enough, because the holder can edit the URL. The node checks `auth_time`.

A sign-in at first registered a revoked or expired user again, so an unexpired ID token or the provider's cookie undid the revocation. The registration's own plan now refuses that.
Refusing every revoked user would lock out those who end their own token, so the credential records that case as `signed_out`.

**A disabled clinician** at first kept syncing until an administrator revoked the tablet. The options were compared by reasoning.

| Option | Outcome |
|---|---|
| The provider pushes changes (SCIM, back-channel logout) | Keycloak has no SCIM client, and disabling a user there sends no logout. |
| The tablet's token expires, and the tablet refreshes it | One more round trip per sync on a rural link, and a lost reply loses a rotated refresh token. |
| The leader redeems each tablet's refresh token in the background | Chosen. A sync does nothing more. 40,000 tablets cost 44 requests and log entries a second. |

Only `invalid_grant`, or an ID token without the group, ends a token at once; an outage or a wrong client secret does after [7 days](bugs/RC19-access-without-confirmation.md). The token expires instead of being revoked, because a revocation would also
end the upload grant.

**Wrong guess.** The first version trusted every `invalid_grant`. A model tester showed, with single-use refresh tokens, that one slow reply or a restore then ended healthy clinicians' tokens at once.
The grant is now marked before each request, which doubles the log entries, and a refusal of a marked grant only starts a deadline. The cost is that a clinician who is disabled during an outage syncs for up to 7 days.
