# G24: A refused write applied through a delayed attempt

**Who found it.** A model.

**How it showed.** A write got 409. Once the conflict had gone, a delayed attempt with the same `Idempotency-Key` and body applied it.

**Cause.** Only applied requests were recorded. Merges, splits and resolutions ignored the key.

**Fix.** A refusal that depends on the ledger's state is committed under the request's id before it is answered, and every other attempt gets it.
Its entry claims the id, so of a refusal and a concurrent write one is void. This covers 400, 403, 404, 409 and 413 of set-up writes, rules,
identity changes, resolutions, batches and node changes. A refusal costs one entry and one catalog row, and every batch with a key now costs a SHA-256 of its body.

The console sent no key, although it tells its user to repeat a write with an unknown outcome. It now keeps one for each write until a final reply.

A sync takes no key: after `sequenceGap` its actions can only be saved under
their own numbers, once the device has filled the gap, which is what its resend does too.

**Test.** The three `delayedAttempt…` cases of `ResentStatementTest`. On three nodes, 60 merges each raced six attempts against their target's enrolment: 58 were applied and 2 refused, none with mixed answers. The console's lost split reply in `console-browser.test.ts` checks its key.

**Still open: a write without a key.** No server can fix this. Take two runs in which a request is refused, its cause is removed, and the same bytes then arrive.
In one, the client sent them before the refusal and a proxy delayed them; they must not apply. In the other, it sent them after removing the cause; they must apply,
or no refusal could ever be corrected. The server receives the same input at the same times in both runs, so it is wrong in one. Only the client can mark the difference.

| Option | Why not |
|---|---|
| Derive the id from the content | The second run stays refused for ever, or the first applies once the record expires. |
| The same only for merges and splits, whose corrected repeat could take a new `changeId` | Tried: the delayed attempt stayed refused. So did a merge that a program sent again, unchanged, after enrolling its target, which 0.4.0 applies. |
| Answer 504 in place of such a refusal | The client resends for ever, and never learns the cause. |
| Refuse a connection that was opened before the refusal | A proxy can open its connection later. |
| Require the key | Every program and `curl` command of 0.2.0 that omits it would fail, also those that never resend. |

Each reply is still true of its own attempt. Expected to fail: `ResentStatementTest#delayedAttemptWithoutAKeyIsNotAppliedAfterARefusal`.
