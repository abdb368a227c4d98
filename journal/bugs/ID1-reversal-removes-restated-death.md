# ID1: A source's reversal removed a death that a steward had restated

**Who found it.** A model tester, as a lead. A model developer reproduced it on three nodes.

**How it showed.** A source reported a death, a steward sent the same `deceasedAt`, and the source's reversal left the member alive,
without an item. With the first two in the other order, the reversal was quarantined.

**Cause.** A death was attributed by the member's versions, and a restatement writes none. An enrolment that repeated an
earlier report had the same result.

**Fix.** The restatement marks the reports of that date (`SourcePatient.confirmed_deceased_at`). Only a steward removes such a death.
The mark is on the report and not on the member, so a split still takes the death along with its identifier: an edit that sends back
every field of a wrongly merged member must not leave the living person deceased.

**Cost.** Such an edit confirms the death, so the source's reversal then needs a steward. The model of `RepeatedSplitTest` made
such edits, and now expects that.

**Test.** `DemographicsTest#sourceCannotRemoveADeathThatAStewardRestated` and the three tests after it, and `SplitControlTest`, whose
edits restate a death or omit it.
