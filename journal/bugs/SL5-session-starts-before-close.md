# SL5: A log session started while the failed one was still closing

**Who found it.** A model tester, as a lead.

**How it showed.** After a failed write, the new session found Ratis's `in_use.lock` held. No loss was seen, but the repair of the files precedes that lock.

**Cause.** Ratis closes itself after some failures, and a second close then returns at once.

**Fix.** Closing a session waits up to 20 s for that close to end.

**Test.** `RaftInboxTest.closeWaitsForAServerThatIsClosingItself`.
