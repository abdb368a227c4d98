# G24: A refused write applied through a delayed attempt

**Who found it.** A model.

**How it showed.** A write got 409. Once the conflict had gone, a delayed attempt with the same `Idempotency-Key` and body applied it.

**Cause.** Only applied requests were recorded. Merges, splits and resolutions ignored the key.

**Fix.** A refusal that depends on the ledger's state is committed under the request's id before it is answered, and every other attempt gets it.
Its entry claims the id, so of a refusal and a concurrent write one is void. This covers 400, 403, 404, 409 and 413 of set-up writes, rules,
identity changes, resolutions, batches and node changes. A refusal costs one entry and one catalog row, and every batch with a key now costs a SHA-256 of its body.

Without a key, a delayed attempt cannot be told from a new try. A sync takes none: after `sequenceGap` its actions can only be saved under
their own numbers, once the device has filled the gap, which is what its resend does too.

**Test.** The three `delayedAttempt…` cases of `ResentStatementTest`. On three nodes, 60 merges each raced six attempts against their target's enrolment: 58 were applied and 2 refused, none with mixed answers.
