# A replacement could not be decided after its visit

**Who found it:** a model tester.

**How it showed:** The sync that reported the conflict removed the member.

**Cause:** Visits leave the schedule after 12 hours.

**Fix:** The notice offers the existing unscheduled access.

**Test:** `handover-browser.test.ts`.
