# IB8: Two abandoned syncs marked an offline tablet as corrected

**Who found it.** A model, by reading the fix of I4.

**How it showed.** A request with the package and an older one without it committed after a split, in that order.

**Cause.** Any omission after the recall confirmed it.

**Fix.** It must also list no package that the recalled request lacked. A device's very first request, which lists none, cannot be
told from one that deleted its only package.

**Test.** `SplitTest#abandonedSyncDoesNotConfirmAnAbandonedRecall`.

**Since 0.3.0.** See [the later decision](../sync-and-access-gaps.md).
