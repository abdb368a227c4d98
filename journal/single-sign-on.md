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

**Left over.** A disabled clinician's tablet syncs until it is revoked. Ending that by itself needs the cluster to store refresh tokens, or the provider to push changes (SCIM).
