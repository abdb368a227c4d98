# K75: Members seem to stay pending for minutes

**Who found it.** A model developer, while investigating K75.

**How it showed.** Two of 32 members seemed pending for 151 and 288 s.

**Cause.** Unknown. Polls can miss the moments when a member is current.

**Fix.** None; the bug is open. See [the investigation](../investigations-tests.md).

**Test.** None yet.
