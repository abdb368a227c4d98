# IA7: A source could not reverse a death after merging its own ids

**Who found it.** A model tester, on the first version of the identity fixes.

**How it showed.** The member stayed dead, without an item.

**Cause.** The retired id counted as another reporter.

**Fix.** Withdrawing a report also withdraws those of the ids that the source merged with it.

**Test.** `IdentityEventTest#sourceReversesADeathThatItReportedUnderARetiredId`.
