# K63: Concurrent requests exceeded a member's visit limit

**Who found it.** A model.

**How it showed.** Of 48 concurrent requests with 9,000 visits each, 10 were accepted, although the limit is 10,000 visits.

**Cause.** `VisitLimit` checked each request against its own snapshot, and the requests' claims on the member were shared.

**Fix.** Each added visit claims one of 5,000 slots of its member, so requests that do not see each other add at most 5,000 visits together.
A request claims the whole member if that many might not fit, or if two of its visits share a slot. An exclusive claim in every request
would be simpler, but single visits could then void a large schedule upload again and again.

**Test.** The three cases about visits in `PatientRaceTest`. `visitsOfTheSameMemberDoNotStarveARequest` also passed before; it guards against the simpler fix.
