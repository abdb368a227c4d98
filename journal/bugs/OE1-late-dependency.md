# OE1: A delayed attempt replaced a record's later dependency

**Who found it.** A model tester, with the importer behind a proxy. The route was in no release.

**How it showed.** An order's dependency returned to its earlier Medication. When its current Medication then became metformin, no item flagged the patient.

**Cause.** `POST /v1/sources/ID/dependencies` ignored the `Idempotency-Key`.

**Fix.** It records the request's id, like the other writes that replace a value. That costs one catalog row per request.

**Test.** `ResentStatementTest#delayedDependencyDoesNotReplaceALaterOne`.
