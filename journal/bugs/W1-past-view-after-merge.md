# A past view hid the member's earlier records

**Who found it:** a model tester.

**How it showed:** It read "None" before a merge.

**Cause:** The records belong to the earlier member.

**Fix:** The page links to the members that had its identifiers then.

**Test:** `handover-browser.test.ts`.
