# GA5: An overload of reads refused downloads of the keys

**Who found it.** A model tester, on the fix of K52.

**How it showed.** Up to 61% got 429 while every sync succeeded.

**Cause.** The route now waits for the log, and had moved from the status priority to that of reads.

**Fix.** It has the priority of syncs. Callers without a token thereby share that priority, as one client per host.

**Test.** `SyncRoutesTest`.
