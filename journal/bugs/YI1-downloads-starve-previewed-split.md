# YI1: A tablet's downloads starve a previewed split

**Who found it:** a model tester, on a pre-release build of 0.5.0. CON9's fix caused it.

**How it showed:** While a tablet synced a member with 20,000 claims in a loop, without actions, a split with `previewAsOf` got 504 after 32 void attempts. Release 0.4.0 applied it in 0.5 s.

**Cause:** Every sync now declares its members to `SplitGuard`, and no sync waits for a split's lease. So a tablet that the preview listed voids each attempt, although it does not outdate the preview.
That takes a sync during every attempt.

**Fix:** The lease of a voided split lists the tablets that have a package of each member's identity version. Their further downloads claim nothing, and their actions still do.
The first download of a tablet is always declared, so a concurrent split with an earlier preview is still refused.

**Rejected:** Undoing the declaration would miss a further tablet's download during the split. Trusting `held` would starve the split for a client that omits it.

**Cost:** A voided split reads the events of its members' identity versions once more. The lease has a further field, `package_holders`.

**Test:** `StewardWarningTest.downloadsByAListedTabletDoNotStarveASplit`, which failed as a known issue before the fix; `aSyncUnderTheLeaseOutdatesASplitsPreview` guards the refusals.
