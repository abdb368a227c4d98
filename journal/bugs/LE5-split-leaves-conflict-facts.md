# A conflict kept another person's facts after a split

**Who found it:** a model tester.

**How it showed:** The visit had left the schedule, and the unread conflict still showed the moved results.

**Cause:** Facts were erased only by a recall or a notice. The tablet held no package, and a conflict gets no notice.

**Fix:** While a conflict has facts and its member has no package, both tablets list the cited package as held. Its recall erases the facts.

**Test:** `RestoredClientTest.aSplitErasesTheFactsOfAConflictWhoseVisitHasLeftTheSchedule` and `handover-browser.test.ts`.
