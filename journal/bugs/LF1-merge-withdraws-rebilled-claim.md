# LF1: A merge withdrew a rebilled claim

**Who found it:** a model tester.

**How it showed:** A fill was billed and reversed under a duplicate id, and billed again under the right one. After the source merged the ids, the member had no fill, no alert and no item.

**Cause:** The fix of [LC6](LC6-claim-cancelled-after-merge.md) let every change withdraw the lower revisions under a merged id, even if it had an original of its own.

**Fix:** A change of a claim that its own patient id has reaches the other id only if that claim's first version did. A reversal whose own original has not arrived still withdraws
the other id's earlier bill, since that is the input of LC6.

**Test:** `MergedPatientRecordTest.aMergeComparesTheStoredClaimsOfItsPatients` and `aCancellationReachesAMergedIdOnlyThroughAVersionOfItsClaim`.

**Open:** if the merge comes first, reversing a duplicate bill under the retired id withdraws the valid claim too. No fix was tried.

Expected to fail: `MergedPatientRecordTest.aReversalOfADuplicateBillAfterAMergeKeepsTheValidClaim`.

**In 0.4.0:** the remainder is fixed by the [withdrawal policy](../withdrawal-policy.md). Test: `ClaimWithdrawalTest`.
