# HD7: A source's reversal removes the death that a steward gave a merged member

**Who found it.** A model tester, with recorded histories.

**How it showed.** The member was alive, and nothing was quarantined.

**Cause.** A reversal fell back only on other sources' reports.

**Fix.** It first falls back on the stewards' deaths of merged members, unless the survivor has been alive since that merge.

**Test.** `RepeatedSplitTest#reversalKeepsTheDeathThatAStewardGaveAMergedMember`.
