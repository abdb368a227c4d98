# XW13: After a reset of its clock, the tablet app dated findings before earlier ones

**Who found it.** A model tester.

**How it showed.** Offline, a weight of 176 lb on one day and of 183 lb after a reset of the clock were charted as a loss, so `heart-failure-weight` was clear.

**Cause.** A negative elapsed time counted as zero, which is the time of the download.

**Fix.** A clock that reads before the download yields its highest reading, and each action is dated after the unsent ones. The true time is unknown until the next sync, so such a finding can still be dated too early, but not out of order.

**Test.** `clock.test.ts`.
