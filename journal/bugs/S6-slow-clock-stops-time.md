# S6: One slow clock beside a dead voter stopped system time

**Who found it.** A model tester.

**How it showed.** No source became stale, and the warning blamed the right clock.

**Cause.** Of two clocks, a new process took the lower.

**Fix.** Voters report the time of their last applied entry. A clock that is more than 2 s behind it, even after allowing for its reply's delay, is no lower bound.

**Test.** `ClockFaultTest.votersThatStartWithOneSlowClockFollowTheOther`.
