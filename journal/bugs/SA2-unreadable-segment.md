# SA2: A log with a bad sector was never rebuilt

**Who found it.** A model tester.

**How it showed.** The voter retried indefinitely.

**Cause.** Since the fix of E1, an I/O error discards nothing.

**Fix.** After six failed reads in a row, during which a majority without this voter commits, the log is set aside.

**Test.** `DamagedFileTest.logThatStaysUnreadableIsRebuiltWhileTheOtherVotersCommit`.
