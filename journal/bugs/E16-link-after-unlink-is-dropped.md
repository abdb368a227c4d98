# E16: A link with the time of the preceding unlink was dropped

**Who found it.** A model tester, on 0.2.0.

**How it showed.** A24, A37 and A24, the last two in one minute, left two members.

**Cause.** Events were ordered by change id, in which `LINK` sorts before `UNLINK`.

**Fix.** Events of one time apply by arrival, each kind once. A third one cannot be told from a resend, so the importer sends the
message's digest as `eventId`, and a new digest is quarantined.

**Test.** `IdentityEventTest#eventsOfOneTimeApplyOnceInTheirOrder`.
