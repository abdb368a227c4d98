# K3: A witness confirmed an old disk after a vouched run

**Who found it.** A model tester.

**How it showed.** A write that the vouched run had acknowledged was lost.

**Cause.** The witness of the graceful stop never saw that run, and cannot tell it from a slow restart.

**Fix.** The witness confirms within 45 s, and a vouch that has not reached it takes effect after 50 s (A7). That alone made a reboot beside a dead voter need a vouch (SA1), so the lease is unlimited if a voter was dead at the stop, and the vouch then waits for the witness or an operator's deletion of the record. The remaining cost: a voter that stays down for over 45 s, while another dies meanwhile, needs a vouch. Taking a refused connection as proof of the witness's end was rejected, because a firewall refuses too.

**Test.** `ReturningVoterTest.vouchWaitsWhileTheWitnessCouldConfirmACopyOfTheDisk`.

## What removing the remaining cost would take

A voter that stops after another has died rejoins at any later time, [also if that one died a moment before](SA1-slow-graceful-restart.md).
For the other order, let A stop gracefully with disk D and witness W, while the third voter T runs. Compare two runs:

1. T dies. Much later A starts on D and reaches W.
2. W is cut off from both. A starts, an operator vouches for it, and A and T acknowledge a write. T dies, and A starts on a copy of D and reaches W.

A and W have the same files and have received the same messages in both. If they serve in run 1, they lose the write in run 2. So of these three, only two can hold:
rejoining after any time in run 1, a vouch that takes effect without the witness, and no loss in run 2. Release 0.2.0 gave up the last.
Giving up the second is possible, and was rejected: a cluster that loses a machine while it is stopped would then need the deletion of `log/clean-stop` besides the vouch. The lease gives up the first, and only beyond 45 s.

Release 0.2.0 did not guarantee this order either: if W died instead of T, A needed a vouch. Two witnesses cannot repair that, because A could rejoin
through one of them and then, from D, through the other.
