# HF6: A revision stayed disputed although a higher one had decided it

**Who found it.** A model tester, on three nodes. It is in no release.

**How it showed.** A revision that was `reassigned` for one of two members flagged the other. A reissue or a restatement closed no dispute.

**Cause.** Disputes ignored a record's wrong patients, and derived revisions skipped the check.

**Fix.** Both now decide a dispute, the withdrawal in either order. A retraction, also by prefix, leaves it open, because it may be meant for either patient.

**Test.** `SeparatedRecordTest#revisionThatIsWithdrawnFromOneMemberIsNotDisputed` and `#derivedRevisionClosesADispute`.
