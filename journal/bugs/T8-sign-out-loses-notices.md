# Notices were lost across a sign-out

**Who found it:** a model tester.

**How it showed:** A correction was never announced.

**Cause:** `noticesAfter` was erased.

**Fix:** It is kept, before the first unread notice. A new installation asks for 30 days.

**Test:** `handover-browser.test.ts`.
