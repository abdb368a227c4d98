# K16: A replica serves unconfirmed while no other can (open)

**Who found it.** A model tester.

**How it showed.** A replay of an entry that was altered under a valid checksum changed an as-of answer.

**Cause.** With no other replica there is no digest to compare.

**Fix.** None. Waiting for a second replica would break the promise that one suffices, in every double failure, for a fault outside A1.

**Test.** Expected to fail: `SupervisionSimulationTest.wrongReplayDoesNotAnswerWhileNoOtherReplicaIsReachable`.
