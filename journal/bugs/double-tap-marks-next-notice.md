# A slow double tap marked the next notice as read

**Who found it:** a model tester.

**How it showed:** A browser test failed under load.

**Cause:** Only a timer of 800 ms guarded the button.

**Fix:** It also ignores the later clicks of a series.

**Test:** The existing test of conflicts in `tablet-browser.test.ts`, unchanged.
