# TX7: A claim's future-dated reversal hid its rebill

**Who found it:** a model tester.

**How it showed:** A bill, a reversal dated six hours ahead and a rebill left no fill and no flag, only in a claims source.

**Cause:** A claim is compared with its chart only if its directory entry lists a higher revision. An entry lists no reversals, and no versions once three patients use its id.

**Fix:** Any row that arrives before its own time marks its claim id's entry, and later rows of that id read their chart, including a retraction of their group. Listing every reversal was rejected: it would add a directory write to each.

**Test:** `FutureReversalTest`.

**Not a bug:** A bill, its reversal and an equal rebill with one time, in three files, stay disputed (the first half of TW9). The third file has the bytes of the first, so it may be a resend, and either guess gives a wrong answer in the other case. A later time, or the reversal and the rebill in one file, decide it. The same test has the disputed case and the one with a later time.
