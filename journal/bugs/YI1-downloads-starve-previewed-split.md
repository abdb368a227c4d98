# YI1: A tablet's downloads starve a previewed split (open)

**Who found it:** a model tester, on a pre-release build of 0.5.0. CON9's fix caused it.

**How it showed:** While a tablet synced a member with 20,000 claims in a loop, without actions, a split with `previewAsOf` got 504 after 32 void attempts. Release 0.4.0 applied it in 0.5 s.

**Cause:** Every sync now declares its members to `SplitGuard`, and no sync waits for a split's lease. So a tablet that the preview listed voids each attempt, although it does not outdate the preview.
That takes a sync during every attempt.

**Options:** Undoing the declaration would miss a further tablet's download during the split. Skipping the members whose package a tablet holds would miss one with a package of an earlier identity version.
The lease could name the listed tablets, whose downloads would then claim nothing. That is untried.

**Test:** `StewardWarningTest.downloadsByAListedTabletDoNotStarveASplit`, a known issue.
