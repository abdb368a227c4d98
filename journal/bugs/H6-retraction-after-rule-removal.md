# H6: A retraction raised no review once no rule read the fact

**Who found it.** A model tester, on 0.2.0.

**How it showed.** An accepted local rule was removed, and its result retracted.

**Cause.** Only records of the active value sets triggered an evaluation.

**Fix.** After an activation, a merge or a corrected code, the evaluation records whether an action cites a record that no rule
reads. Every new row of such a member is then checked against the whole chart. Activations now scan the versions of members with
decisions.

**Test.** `ReviewScenarioTest#retractionRaisesAReviewAfterTheRulesStoppedReadingTheFact`.
