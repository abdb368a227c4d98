# LG8: A change of time zone made two equal admissions differ

**Who found it:** `TimeZoneChangeTest`, on a new case of the fix of [LE7](LE7-admission-after-cancellation-is-dropped.md).

**How it showed:** A late A11 between two equal admissions had no effect and opened no item, if the source's time zone had changed between them.

**Cause:** Their starts were different instants, so the second counted as a new admission.

**Fix:** An admission with another revision's content and local times may be a resend, and the cancellation is quarantined.

**Test:** `TimeZoneChangeTest.aChangeBeforeEachMessageAltersNoHistory`.
