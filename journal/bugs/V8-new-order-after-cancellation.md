# V8: A new order lost to an old cancellation

**Who found it:** a model tester.

**How it showed:** `NW` after `CA` of the same number had no effect.

**Cause:** `NW` ranks below every change, so that a resend undoes none.

**Fix:** `NW` has a reissue revision. With another drug or start it takes effect; an equal one after an ending is quarantined.

**Test:** `RecordHistoriesTest`, the three cases on orders that follow an ending.
