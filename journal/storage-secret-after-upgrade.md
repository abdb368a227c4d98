# The storage secret of an upgraded cluster

**Problem.** A backup of 0.3.0 has no storage secret, so the restored cluster derived it from `adminToken`. In Chromium: back up 0.3.0, upgrade, decide on four tablets, hand them over, restore.
Without `--definition`, and with a rotated `adminToken`, 0 of 4 decisions arrived, and every tablet said "Nothing to send".
One was then destroyed: its author had signed in, and the next sealing overwrote the ciphertext with an empty action.

The options were compared by reasoning.

| Option | Outcome |
|---|---|
| Keep the secret out of backups | A restore without `--definition` could unseal nothing, for any release. |
| Keep the ciphertext until the old `adminToken` returns | That restore is for a lost definition, so the token never returns. |
| Derive it from `historyId` or `clusterId` | Neither is confidential. |
| Derive it from the oldest `clusterSecret` fingerprint in the topology | Chosen. 0.3.0 stores it, a restore and a rotation keep it, and no API returns it. |

The fingerprint has only 64 bits, so PBKDF2 adds 600,000 iterations, and a new cluster takes a random secret instead.
An entry that the session's key cannot open now stays sealed.

**Left over.** 0.2.0 and 0.1.0 recorded no fingerprint. Their restore takes it from `--definition`, and without that gets other keys, which [opens a review](tablet-encryption.md).
Returning to the first `clusterSecret` between the backup and the upgrade reorders the fingerprints, with the same effect.
