# LE7: An admission after a cancelled one with its visit number was dropped

**Who found it:** a model tester.

**How it showed:** After A01, A11 and a new A01, the member had no stay and no item until the discharge.

**Cause:** So that a resend undoes nothing, a message without a discharge ranks below every cancellation.

**Fix:** An A01 or A04 and the cancellation that it meets are ordered by sending, like the versions of a result with one OBR-22. A new start takes effect, and an equal one, which may be a
resend, is quarantined. An update alone still does not revive the visit.

A model developer then found that an A11 that arrived after the next admission cancelled that one. It now leaves an admission that was first sent after it. It is quarantined if that admission
may be a resend, as the only one or an equal one, or if only its EVN-2 is between the two.

Importing again does not restore an admission that an earlier release stored below a cancellation, because the message counts as a redelivery. Its discharge does.

**Test:** `RecordHistoriesTest`, the cases on admissions and cancellations.
