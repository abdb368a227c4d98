# LH2: A duplicate bill of one member was taken for a resend

**Who found it:** a model tester, by reading.

**How it showed:** A steward merged two ids. A duplicate bill was reversed, and the source's later merge withdrew the valid claim.

**Cause:** The fix of LG1 asked whether the ids had one member when the bill arrived, not whether their source had merged them.

**Fix:** It asks for the source's merge. The remainder of LF1 stays open. It also comes from the fix of LG1, which was kept: a resend under
the surviving id is ordinary, while a new bill under a retired id is not.

**Test:** `MergedPatientRecordTest.aStewardsEarlierMergeDoesNotMakeADuplicateBillAResend`.

**Open:** another drug that is billed under the surviving id with the same claim id, and then reversed, still withdraws the retired id's fill. Release 0.2.0 keeps it.
The expected-to-fail test of LF1 has only a bill under the retired id.

**In 0.4.0:** the remainder is fixed by the [withdrawal policy](../withdrawal-policy.md). Test: `ClaimWithdrawalTest`.
