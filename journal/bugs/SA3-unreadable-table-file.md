# SA3: A store with an unreadable file was never copied

**Who found it.** A model tester.

**How it showed.** It was reopened indefinitely.

**Cause.** Every I/O error counted as transient.

**Fix.** Every fourth `EIO` of a store starts a copy, which replaces it only once verified.

**Test.** `FileFaultTest.storeThatStaysUnreadableIsCopied`.
