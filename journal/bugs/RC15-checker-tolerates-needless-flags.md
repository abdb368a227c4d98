# RC15 (RD41): The checker tolerated needless flags on partial dates

**Who found it:** a model, reading commit 46e21362.

**Was the old check wrong?** Yes. It tried only a date's extremes, and a warfarin fill of February is overdue only on a few days in between (`PartialDateModelTest`). But its replacement made the flag optional too often: in 1,111 of 720,000 comparisons with the bundled rules, of which 5 needed that.

**Fix:** Below the node's limit of ten dates, the flag is now optional only beside three weights or four fills, where the model's search is incomplete. The search also tries starts after a fact's end, the inner edge of a window, and fills on one day. The comparison found [NK1](NK1-needless-refill-flag.md).

**The four flags without a witness:** All had a late source. In the three of `heart-failure-weight`, two weights can be simultaneous, which leaves no baseline and makes the rule unknown; `DateSearchTest` now draws such readings. The one of `refill-gap` is unknown in every reading, so the rule is listed anyway.

**Open:** In about one chart of 6,000, a node flags `refill-gap` or `heart-failure-weight` and the model finds no reason, so the checker reports it. Before, it was one in 550. The two failures of 0.3.0's tests were not rerun.

**Cost:** None known.

**Test:** `RuleModelTest` and `PartialDateModelTest`.
