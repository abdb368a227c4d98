# NF10: Comments displaced results, and lost their first word

**Who found it:** A model tester left it as a lead, and a model fixer repeated it.

**How it showed:** Of 90 results with an order's comment of 500 characters, the chart showed 58. `Critical^called` read "called".

**Cause:** Details counted toward a section's 32 KiB. One word before a caret was taken for a code.

**Fix:** Details, which are cut at 500 characters, do not count. A comment is kept whole unless it is a coded OBX.

**Cost:** A section may have 100 such details beyond its 32 KiB. A coded NTE shows its code.

**Test:** `ChartCompletenessTest#commentsDisplaceNoResult` and `Hl7ReaderTest#keepsWhatQualifiesAFact`, seen to fail.
