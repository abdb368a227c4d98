# G27: A request with another query or method got the outcome of an earlier one

**Who found it.** A model developer, by reading the fix of [G24](G24-refused-write-applies-later.md).

**How it showed.** A resolution got 409 `reviewChanged`. With the new `asOf` and the same `Idempotency-Key` it got the same refusal.
Likewise, a `PUT` of a drug table would have been dropped after a `POST` of it under the same key.

**Cause.** The request id covered only the caller, path, key and body.

**Fix.** A hash of the method and query is appended to that id. A row that an earlier release stored under the short id still matches, so a resend across an upgrade is not applied again.

**Test.** `ResentStatementTest#resolutionWithAnotherAsOfIsANewRequestUnderTheSameKey` and `RequestTest`. `CompatibilityTest` resends requests of earlier releases.
