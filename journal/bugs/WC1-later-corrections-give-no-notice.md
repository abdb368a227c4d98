# WC1: The fourth and later corrections gave no notice

**Who found it:** the model that fixed [RD32](RD32-each-correction-undermines-all-actions.md), as that fix's cost.

**How it showed:** A tablet's last notice of a decision kept the third corrected value. Once every decision had three, a correction gave no event either.

**Cause:** Notices and events came only from stored causes.

**Fix:** An action that stops storing a series' causes gets one row in `SERIES_ACTIONS`, and each later correction's row of reviews names the series. A sync and the indexer derive one notice per action from the two.
The newest action stores every cause, so each correction has a key in the feed, which [derives the other events](RD32-each-correction-undermines-all-actions.md).

**Cost:** A sync reads and explains one notice per action and correction again, 500 at a time, as in 0.4.0; apply does not. Engine version 5 has the table and `ReviewItems.series_ids`.

**Test:** `RepeatedCorrectionTest`, seen failing. `ReviewPropertiesTest` compares each step's notices with those that engine version 4 stores.
