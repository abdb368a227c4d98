# K63: Concurrent requests exceed a member's visit limit

**Who found it.** A model.

**How it showed.** Of 48 concurrent requests with 9,000 visits each, 10 were accepted, although the limit is 10,000 visits.

**Cause.** `VisitLimit` checks each request against its own snapshot, and the requests' claims on the member are shared.

**Fix.** None; the bug is open. The running requests bound the excess.

**Test.** Expected to fail: `PatientRaceTest#concurrentRequestsDoNotExceedTheVisitLimit`.
