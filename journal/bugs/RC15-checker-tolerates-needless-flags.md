# RC15 (RD41): The checker tolerated needless flags on partial dates

**Who found it:** a model, reading commit 46e21362.

**Was the old check wrong?** Yes. It tried only a date's extremes, and a warfarin fill of February is overdue only on a few days in between (`PartialDateModelTest`). But its replacement made the flag optional too often: in 1,111 of 720,000 comparisons with the bundled rules, of which 5 needed that.

**Fix:** Below the node's limit of ten dates, the flag is now optional only beside three weights or four fills, where the model's search is incomplete. The search also tries starts after a fact's end, the inner edge of a window, and fills on one day. The comparison found [NK1](NK1-needless-refill-flag.md).

**The four flags without a witness:** All had a late source. In the three of `heart-failure-weight`, two weights can be simultaneous, which leaves no baseline and makes the rule unknown; `DateSearchTest` now draws such readings. The one of `refill-gap` is unknown in every reading, so the rule is listed anyway.

**Flags that the model could not explain:** Of 100,000 random charts, six had a `refill-gap` flag without a witness, and none one of `heart-failure-weight`. Of 100,000 charts of two to six mostly partial weights, none had one either.
Sampling exact readings, also on 100,000 such charts of fills, showed faults on both sides:

| Cause | Fix |
|---|---|
| The model missed coverage that needs several partial fills early and on different days. | `PackedFills` constructs the highest coverage of each class. |
| It missed gaps that need two fills on one day. | It tries the start of each fill's day, and all partial fills on each day of the window. |
| The node's upper bound counted two fills twice although both were confined to one day, so its bisection never ended. | From engine version 5, `Coverage` merges them first. |

The model only gained readings, so it requires more flags than before.

**Open:** A coverage within about one percent of the limit, with several partial dates, can exhaust the 256 bisections although all readings agree. The node then flags the rule, as the manual says, and the checker reports it.
That remains in 2 of the 100,000 charts of fills, and in none of the 100,000 random ones.

**Cost:** None known.

**Test:** `RuleModelTest` and `PartialDateModelTest`. The charts of `bothFindTheReadingsOfPartiallyDatedFills` are shrunk from ones that were seen failing, and `aCertainGapNearTheLimitIsNotFlagged` is the known issue.
