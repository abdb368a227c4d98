# K61: Long notes displaced other actions from review

**Who found it.** A model tester, from the project's own records of 0.2.0.

**How it showed.** 71 undermined actions had 65 reviews, and one device got no notice.

**Cause.** Whole actions counted toward 1 MiB, after which one was kept per version.

**Fix.** Past 1 MiB, texts are cut to 200 characters; the member's actions keep them whole. The limit is 4 MiB, then one action
per version and device up to 8 MiB. A review row can be four times as large as before.

**Test.** `ReviewScenarioTest#longNotesDisplaceNoOtherAction`.
