# VC2: A synonym hides an allergy's refutation

**Who found it.** A model tester of the chart's fixes, on a node. It is a regression against 0.4.0.

**How it showed.** One clinic sent SNOMED CT 300916003 as "Latex allergy", and another refuted that code as "Allergy to latex". The chart showed the allergy alone, unflagged. 0.4.0 showed both.

**Cause.** `CodedLayout.formatGroupKey` adds the display and the other codings to the group of every allergen that the rules do not list. A negation alone in its group is not shown.

**Fix.** Open. Suggested: Keep names in the group only for generic codes, or show a negation beside each statement with its code.

**Test.** Known issue: `ChartCompletenessTest#showsARefutationWhoseDisplayIsASynonym`.
