# RD32, RC46: Each correction updated every earlier decision

**Who found it:** a model reviewer, from the project's records of 0.4.0.

**How it showed:** 100 corrections of one result, each after a decision, gave 5,050 events and notices. Hundreds slowed the member's syncs and a restart.

**Cause:** Apply stored a cause, an event and a notice for every earlier action that cites the record.

**Fix:** `RepeatedCorrections` stores one row per correction in a *series*: a record's changes of value, or its withdrawals of one recommendation. An action stores the first three, and the third names the series.
Readers take the later causes of an open review from the series, so its `changes` and `reviewId` follow every correction, and a resolution closes none unseen. Apply scans only the actions since the third-last correction.

**Rejected:** Skipping every action that is already undermined would hide a later withdrawal, and would not reopen a resolved review.

**Regression:** From the fourth correction of a series, older actions had no notice ([WC1](WC1-later-corrections-give-no-notice.md)) and no event, which narrowed the promise of the feed.
The feed now derives those events when it is read, from the rows that give the notices, one batch at a time. Apply is unchanged.

**Cost:** A consumer of `action.undermined` gets one event per action and correction, as in 0.4.0.
The first correction after a resolution reads all of the member's actions, and each reads those that merges passed on. Engine version 5 has the table `CORRECTION_SERIES` and the field `ReviewItem.series_ids`.

**Measured:** On one node with four shared CPUs, one run each, four successive hundreds of decisions and corrections took 7, 14, 32 and 43 s before the fix, and 4, 2, 2 and 2 s after it. A replay was not timed apart from the start.

**Test:** `RepeatedCorrectionTest` counts rows and reads; it was seen failing with the limit of three lifted. `ReviewPropertiesTest` compares the derived causes and events with those that engine version 4 stores; it and `eachCorrectionGivesANoticeAndAnEventForEachAction` were seen failing without the derived events.
