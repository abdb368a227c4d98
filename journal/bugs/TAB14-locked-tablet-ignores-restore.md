# TAB14, TAB18: A locked tablet resent nothing after a restore, and miscounted

**Who found it.** A model tester of 0.4.0.

**How it showed.** It got 410 or 409, kept three lost actions, and later said that every decision had been sent. Actions that it had uploaded counted as unsent again after an unlock or a revocation.

**Cause.** The locked upload ignored those statuses, read only the current outbox, and kept no time of its upload. The count depended on the session's state.

**Fix.** It drains every outbox with the repairs of an unlocked one. It keeps the time of its last upload, the reply has the cursor, and its grant relays for a revoked earlier device id. There is one count. The first version of this fix renumbered a reused sequence behind uploaded actions, and the next unlocked batch then spanned that gap and was refused without end; `sequence-faults.test.ts` showed it, and a batch now ends at a gap. A restore that ends the tokens also ends the grants, so the tablet then says to sign in before its data is cleared.

**Cost.** One request without actions per outbox and locked sync.

**Test.** `locked-faults.test.ts`, whose seeded steps lock, expire, reassign, work offline, record findings and restore; `lock-browser.test.ts`.
