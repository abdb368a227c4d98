# V12: A resent death undid its reversal

**Who found it.** A model tester, on 0.2.0.

**How it showed.** A death report, resent with its `Idempotency-Key` after a reversal of the same `statedAt`, applied again.

**Cause.** The gateway ignored the key for dated statements and for identity events.

**Fix.** Both routes honour every key, which costs a catalog row per request. An event's preliminary enrolment does not use up the
key.

**Test.** `ResentStatementTest`, `IdentityEventTest#resentEventGetsTheFirstReply`.
