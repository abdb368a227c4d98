# K75: An interrupted sweep waited for its next deadline

**Who found it.** A model tester saw two members stay pending for 151 and 288 s; a model found this cause by reading. That it caused those two is not proven.

**How it showed.** In a busy partition, a member without a visit could wait for several intervals of up to 2 minutes.

**Cause.** A sweep set its next deadline when it began. If the node stopped driving the partition for a moment, the remaining members were dropped.

**Fix.** An interrupted sweep is due again at once.

**Test.** `RecomputeQueueTest.sweepThatAChangeOfTheDriverInterruptsIsDueAgainAtOnce`.
