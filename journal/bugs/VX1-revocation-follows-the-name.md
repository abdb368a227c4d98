# VX1, VX2, VX3: An account's revocation follows the user name, not the person

**Who found it.** A model tester, on a real node with a mock provider.

**How it showed.** The provider still accepts a person whose account is revoked, and renames them.

- VX1: after their former name was released to a successor, they signed in again, also as an administrator.
- VX2: after their earlier name was revoked, sign-ins got 401, but the tablet of their later name still got new packages.
- VX3: if they had last signed in under 0.4.0, the rename alone ended the revocation.

**Cause.** `ProviderAccounts` stores the revocation on the name. Every release clears it, and it ends only that name's tokens. Only a sign-in writes the list of a subject's names.

**Fix.** None yet. Store the revocation on the subject, end the tokens of all its names, and clear it only with `isSamePerson`. An account from 0.4.0's audit trail has no issuer, which the lookup must allow for.

**Test.** Three expected failures in `OpenAccessIssuesTest`.
