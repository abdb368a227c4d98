# RC16 (RD42): A trace confirmed a recall one sync late

**Who found it:** the checker, in one run of `visits`. The history was not kept, and commit d9ea172a loosened the check.

**Cause:** The old check was wrong. If a merge falls between the two commits of a repeated sync, the second saves nothing, so it equals an abandoned attempt and must not confirm the recall. That this caused the one report is still inferred.

**Fix:** d9ea172a allowed more than that: any change since the request's start, also if the sync held a newer package. The checker now takes the first commit's time from the verdicts, and otherwise applies the old rule.

**Cost:** None known.

**Test:** `RecallConfirmationTest` shows the case in the ledger. `DeviceSyncsTest` has the two cases that d9ea172a accepted.
