# Sign-in links

## Problem

NEW20. Both apps took a permanent token from the URL's fragment and removed it with `history.replaceState`. A model that tried the
product read Chromium's `History` database after "Sign out and erase": the URL was there, and its token downloaded 5 packages.
`replaceState` changes the tab's session history, not the record of visits, and a page cannot delete a visit.

## Options

None was measured; a sign-in is two small entries.

| Option | Outcome |
|---|---|
| Codes in one node's memory | Not built. Behind a load balancer another node gets the redemption. |
| A signed code with only an expiry | Not built. It works from the history until it expires. |
| A table of issued codes | Not built. It needs a new table and an engine gate, and gives nothing more than the next row. |
| A signed code, and a stored refusal once it is used | Chosen |

A code is the principal and the system time of the entry that issued it, under an HMAC whose purpose differs from the tokens'.
System times are unique, so it needs no nonce. Its redemption claims the code exclusively and stores a `Refusal` under it, in the table that
[late attempts](late-attempts.md) already use. The same entry stores a request id made of the code and the browser's `Idempotency-Key`.
A browser whose reply was lost therefore gets the token on a retry, and no other does. The key exists only in the page's memory.

A restore can lose a redemption, so it ends every earlier code.

## Links that 0.3.0 documented

They must keep signing in, yet no URL in the history may work after a sign-out.

| Option | Outcome |
|---|---|
| The browser remembers signed-out tokens and refuses their links | Not enough: the token can be copied from the URL. It also breaks "register the id, build the link", because registering repeats a token. |
| The sign-out revokes a token that came in a link | Chosen. Registering again issues a new token, so that procedure still works. |

The cost: a script that shares such a token with a browser loses it at that browser's sign-out, and a bookmarked link ends too. Tokens from
a code or from the form are never revoked. An offline sign-out keeps the token in local storage until the revocation is confirmed, which
exposes nothing that the history does not. The `adminToken` cannot be revoked and gets only the first option, so the demo now registers a user.
Closing a tab is not a sign-out, and leaves such a link valid.
