# C8: A page of reviews as of T changed later (also H1)

**Who found it.** A model tester, on 0.2.0.

**How it showed.** After 16,000 later rows, 33 of 120 items said `changesUnknown`.

**Cause.** The chart's present size was charged to a limit of 128 MiB.

**Fix.** A page of reviews has no such limit, and actions on one version share a comparison. Charging only the bytes up to T was
rejected, because compaction removes redeliveries later. A page can now read 200 large charts, one at a time.

**Test.** `ReviewScenarioTest#reviewsListTheChangesThatASyncPastItsReadLimitLeftUnknown`.
