# FF1: A correction with only a date lost to that day's final

**Who found it:** a model tester, as a lead.

**How it showed:** A correction whose OBR-22 was a date was superseded, without an item, by a final with a time on that day.

**Cause:** A date ranked as the day's first second.

**Fix:** Such a report has no order within its day. A change that was also sent later wins, and other new content is disputed.

**Test:** `RecordHistoriesTest` with `withdrawal-histories.txt`.
