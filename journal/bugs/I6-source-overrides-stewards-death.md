# I6: A source erased a steward's death, and reported deaths were dropped

**Who found it.** A model tester, on 0.2.0.

**How it showed.** A first `alive` removed a steward's death. A new death after a steward's `alive`, and the death of a merged
member, were answered `linked` and not recorded.

**Cause.** A death was taken as the source's own unless it had sent an update, and was set only if the member's equalled the
source's previous one.

**Fix.** A report is effective, overruled by a steward, or redundant beside a steward's death. Only an effective report can be
reversed, an identical repeat of an overruled one changes nothing, and a merge passes a death to the survivor. The same source's
other patient ids now count as other reporters.

**Test.** `DemographicsTest#sourceCannotRemoveAStewardsDeath`, `#onlyANewReportUndoesAStewardsRemovalOfADeath`,
`#mergeKeepsADeathThatOnlyItsPatientIdCanReverse`.
