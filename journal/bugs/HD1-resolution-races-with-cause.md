# HD1: A resolution with its page's `asOf` closed an earlier split

**Who found it.** A model tester, while checking the first fix of TA3.

**How it showed.** A split was acknowledged, and a gateway that had been paused for 30 ms then accepted the resolution. The split never showed in the open queue.

**Cause.** The check read the gateway's local snapshot, and nothing voided the entry after a later cause.

**Fix.** The entry raises such a cause again, as a new review: see [TA3](TA3-resolution-closes-unseen-cause.md).

**Test.** `ReviewScenarioTest#causeBetweenTheCheckAndTheCommitOfAResolutionOpensAReview` and `#resolutionIsCheckedAgainIfTheFactsMoveBeforeItsCommit`.
