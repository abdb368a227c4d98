# SA1: A slow graceful restart beside a dead voter needed a vouch

**Who found it.** A model tester.

**How it showed.** A stop of 50 s left the cluster waiting, unlike in 0.2.0.

**Cause.** The first fix of [K3](K3-old-disk-after-vouched-run.md).

**Fix.** The lease is unlimited if the third voter was down at the stop. That first required it to have been silent for a second, so a stop now waits out the rest of that second, unless a voter has announced its own stop.

**Test.** `ReturningVoterTest.voterThatStoppedBesideADeadOneRejoinsAfterTheLease`.
