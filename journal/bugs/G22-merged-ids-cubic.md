# G22: Listing merged ids took minutes within the limits

**Who found it.** A model tester, as a [gateway lead](../gateway-leads.md).

**How it showed.** For a chain of 2,000 merges, `merged-ids` took 29 s; a member may have 5,000 ids. The importer asks before a deletion.

**Cause.** Pairs are stored under a digest, so the traversal looked up every pair of the member's ids.

**Fix.** The catalog indexes each merge under both ids, at two small rows a merge. The chain now takes 0.2 s. Ids that were linked before the
upgrade have no index, and are still tried in pairs among themselves.

**Test.** `SizeLimitsTest#mergedIdsFollowAChainInBothDirectionsButNoLink` checks the answer. `MergedIdsTest` bounds the catalog reads.
