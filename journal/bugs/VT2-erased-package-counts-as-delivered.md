# VT2, VT3: An alert counted as delivered after its tablet had erased it

**Who found it.** A model tester, by reading the fix of CON1. Both were then reproduced on a node.

**How it showed.** An alert was `delivered`, and so off the worklist, when its visit was booked again after the tablet had dropped the package, when the tablet had been silent for 14 days, and after "Sign out and erase".

**Cause.** The device's last listing counted for as long as its token was valid. A tablet drops a package after the sync that lists it, and a sign-out or handover told the cluster nothing.

**Fix.** A listing counts for a package's validity, and only if the member was in the caseload at that sync. When a session ends, the tablet reports the erasure with its upload grant, at once or on reconnection. A thief has that grant too, so the report only returns alerts to the worklist: it confirms no recall, and a lost tablet's page ignores it.

**Cost.** An optional request field, a field of the stored sync, and at most one more entry for each session. A browser that deletes the app's storage can report nothing, so its listing counts for up to four days.

**Test.** `WorklistTest#anAlertReturnsOnceNoTabletHoldsItForAVisit`, `#aPackageCountsWhileItsTabletIsOffline`; `lock-browser.test.ts` ("an alert is undelivered after").
