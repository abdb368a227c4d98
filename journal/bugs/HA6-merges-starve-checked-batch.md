# HA6: Merges starved a batch whose rows have demographics

**Who found it.** A model tester, on 0.2.0.

**How it showed.** 10,000 rows with `patient` got 503 beside 25 merges a second.

**Cause.** The check claimed every compared member, also in the unrouted entry that must depend on no link.

**Fix.** That entry claims only the identifiers.

**Test.** `PatientRaceTest#mergesDoNotStarveACheckedBatch`.
