# K3: A witness confirmed an old disk after a vouched run

**Who found it.** A model tester.

**How it showed.** A write that the vouched run had acknowledged was lost.

**Cause.** The witness of the graceful stop never saw that run, and cannot tell it from a slow restart.

**Fix.** The witness confirms within 45 s, and a vouch that has not reached it takes effect after 50 s (A7). That alone made a reboot beside a dead voter need a vouch (SA1), so the lease is unlimited if a voter was dead at the stop, and the vouch then waits for the witness or an operator's deletion of the record. The remaining cost: a voter that stays down for over 45 s, while another dies meanwhile, needs a vouch. Taking a refused connection as proof of the witness's end was rejected, because a firewall refuses too.

**Test.** `ReturningVoterTest.vouchWaitsWhileTheWitnessCouldConfirmACopyOfTheDisk`.
