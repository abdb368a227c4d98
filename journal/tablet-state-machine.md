# The tablet app's state machine, and sealing what a clinician leaves behind

**Problem.** Handover and restore had failed twice, on neighbouring paths (T2, T8, TA4, TA9, LB6, then NEW19, NEW21, NEW22 and NEW30).
The app had one flat record. "Signed out" was an empty token, "revoked" was the last sync's error and so ended with a reload,
and ownership was spread over `isHidden`, `unreadBy`, `decidedBy`, `earlierCursors` and `earlierDevices`. Each screen had to remember its filters.

**Chosen.** The session is a tagged union, and only `active` has packages, notices and a key. One function leaves that state, whatever the cause.
An outbox stays per device id, because sequences are, and each entry names its clinician. The options below were compared by reasoning; only the chosen ones were built.

## Where the key comes from

Retained actions exist for a restore, so their key must survive one.

| Option | Outcome |
|---|---|
| Derive it from the token or from `clusterSecret` | The first plan. A default restore replaces both, so it would have lost the actions exactly when they are needed. |
| A random key per clinician in the catalog | Lost if the backup precedes the first sign-in. |
| A new secret in the configuration | Lost by a restore without `--definition`, and every existing `node.json` would need it. |
| One secret in the catalog, recorded when a node starts | Chosen. It is in every new backup. Its first value derives from `adminToken`, which a restore keeps, so a backup of 0.3.0 gets the same one. |

The first version also derived relay grants from that value, so a backup and any device token could have forged another device's actions. Grants now need `adminToken` too.
Deriving the keys from `adminToken` alone would keep everything out of backups, but changing that token would destroy unsent decisions.

Costs: a backup together with a tablet reveals what 0.3.0 left in plain text, and a clinician's key cannot be rotated. The derivation from `adminToken` lost decisions, and was [replaced](storage-secret-after-upgrade.md).

WebCrypto could not be used: awaiting it ends an IndexedDB transaction, and a transition must be one write. `@noble/ciphers` is synchronous.

## Resending for somebody who has left

| Option | Outcome |
|---|---|
| Keep the earlier token | It downloads packages, and a restore ends it. |
| Resend under the new device id | The package is bound to the old one, and deduplication is by device and sequence. The successor would also need the plaintext. |
| Relay the ciphertext, which the gateway unseals and syncs under the old device id | Chosen. Sequences, gaps and reuse work unchanged, through the upload-only path of reassigned tokens. |

An empty relay only reads the cursor. A recorded sync could confirm a recall for a package that another installation still holds.

## Left over

- What 0.3.0 had already hidden has no key. It loses its names at the upgrade, but its notes stay plain, and only its own device id can send it.
- The active session is not encrypted, and Chromium's database log keeps overwritten records until it compacts them. Both need the locked state.

## What the seeded sequences found

Before NEW15 was fixed, a resent action on a lost package was filed under the device's next clinician. With notices by clinician, that also showed the next clinician the earlier one's patient. Both sequence tests failed on it. Such an action now has no clinician and gives no notice.

Seed 3 found a stranger's result in a notice after a restore had lost the merge behind it: the restored ledger knew of no identity change, so no recall came.
Inferring the loss from an `unknownPackage` verdict, which was already in place, misses a tablet that has only the notice. The cluster now recalls such a cited package as `packageLost`.

## Drafts and tabs

Drafts and the selection were first rendered from the shared record. An existing two-tab test failed: one tab's confirmation closed the other's form, and a tab could switch the other's member. Each tab now keeps its own edits and only writes them through.

## Changed tests

A sign-in under another device id is no longer refused for unsent decisions, since they are relayed. The test of that warning now uses a wrong token. "A refused token is not retried" moved from the scheduler's test to the browser test of a revocation.

## Lost storage

The `close` event was taken as proof of a loss. It also fires without one, and after clearing all site data the patients stayed on screen. A loss is now a missing record, checked every 2 s. Rewriting the lost decisions from memory was rejected: whoever clears the data wants it gone.
