# S7: A kill left a sole voter waiting for a vouch

**Who found it.** A model tester.

**How it showed.** A SIGKILL during a large write needed an operator.

**Cause.** A torn, unacknowledged entry looked like damage to a committed one.

**Fix.** The commit mark is exact (K1), so whatever follows it is dropped. With the unsynced mark of 0.2.0, only an end with the shape of a torn write is.

**Test.** `ReturningVoterTest.singleVoterDropsATornEntryButNeedsAnOperatorToDiscardACommittedOne`. It replaces a test that asserted the wait.
