# GA2: One of two concurrent rule previews got 504

**Who found it.** A model tester, on the fix of C11.

**How it showed.** With 10,000 members, it failed after 5 s.

**Cause.** A request's reservation only grew, so the first preview kept the only permit for large requests until its end.

**Fix.** A preview releases its memory after each batch of 500 members. Other scans still keep theirs, and a large read that waits
5 s for one is refused and can be repeated, as under any overload.

**Test.** `LargeRowTest#previewStreamsEventsAndReleasesEachBatch`.
