# A decision could not be rechecked after its visit

**Who found it:** a model tester, as a lead.

**How it showed:** The tablet app asked for a recheck, but no longer had the member.

**Cause:** The fix of [T4](T4-replacement-after-visit.md) covered only conflicts.

**Fix:** The notice offers the same unscheduled access.

**Test:** `handover-browser.test.ts`, "a decision can be rechecked after its visit".
