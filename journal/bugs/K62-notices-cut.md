# K62: Notices past 500 were never delivered

**Who found it.** A model tester, from the project's own records of 0.2.0.

**How it showed.** Four syncs gave 500 of 520.

**Cause.** The reply was cut, and the next sync asked only for later ones.

**Fix.** The gateway indexes the rest again after the sync's system time, before it replies. Clients need no change; such a sync
costs one more log entry.

**Test.** `ReviewScenarioTest#noticesPastOneReplyArriveWithTheNextSync`.
