# Encrypting a tablet

**Problem.** A model's trial of 0.3.0 found names in the IndexedDB files, also after a sign-out. The first sealing of 0.4 covered only clinicians who had left,
and LevelDB keeps overwritten records, so encrypting at the moment of locking protects nothing. A lock must also never cost a decision.

The options were compared by reasoning; none was timed.

| Question | Rejected | Chosen |
|---|---|---|
| When to encrypt | At the lock: the plaintext stays in the files | Every write stores the locked form. `lockState` is the sign-out transition with another target, so new fields and action kinds are covered without code. |
| Where the key lives | Session storage and a non-extractable `CryptoKey`: both reach the disk | The tab's memory. The cost is a passphrase at each page load. |
| Key derivation | PBKDF2, which is native but cheap on a GPU. Only a passkey's PRF, which not every authenticator has. | scrypt with N = 2^17. An optional passkey wraps its result, so no other code knows of passkeys. Adding one takes the passphrase, or a passer-by could add theirs. |
| The data key | The cluster's key for the clinician: an upgraded offline tablet has none, and a restore can change it | Random, under both the passphrase and that key |
| Sealing actions | The clinician's symmetric key, which the notes hidden by 0.3.0 lack. A plain public key, with which anyone could forge an author. | HPKE with a pre-shared author key; base mode for actions of earlier releases |
| HPKE library | Those on WebCrypto are asynchronous, and an IndexedDB transaction cannot wait | The sender's key schedule on noble's primitives. Bouncy Castle opens it in every browser test. |
| Uploading while locked | Keeping the token readable. The relay grant alone, which would let a revoked clinician go on deciding. | A grant that a revocation ends, and that takes only actions with an author |

A locked upload records no verdict. Beside the older packages, a verdict would show a withdrawn item as current, so the next sync resends the action and gets both.

**Repeats (TT7).** Binding the sequence into the ciphertext fails, because a carrier must renumber after another installation has used the numbers.
The gateway instead reads the device's actions since the cited package, and marks a repeat invalid. That depends only on lower sequences, so a resend matches.
Reordering remains possible.

**Other keys after a restore (TT5).** A backup of 0.2.0 without its definition shares no secret with the lost cluster. Deriving one from early system times would give about 40 bits, to every
upgraded cluster. So the tablet keeps an undecryptable action past the 30 days, and queues it again when its author's passphrase opens it.
At first only the tablet said so, to whoever held it next. The cluster now opens an `undecryptable` review per device, author and restore, before it answers the upload.
No repair is possible: the private key existed only in the lost cluster, and anything in the old backup that could derive it is readable through the API.

**Wrong guess.** Two browser tests that moved the clock began to time out, which looked like a rendering fault. The idle lock had rightly taken the jump for sleep.
