# VC2: A synonym hides an allergy's refutation

**Who found it.** A model tester of the chart's fixes, on a node. It is a regression against 0.4.0.

**How it showed.** One clinic sent SNOMED CT 300916003 as "Latex allergy", and another refuted that code as "Allergy to latex". The chart showed the allergy alone, unflagged. 0.4.0 showed both.

**Cause.** `CodedLayout.formatGroupKey` adds the display and the other codings to the group of every allergen that the rules do not list. A negation alone in its group is not shown.

**Fix.** A negation is shown if any statement with its code is not newer, whatever the texts. That also covers a condition or a stopped drug under a local code. It keeps its own group: under a generic code, "Peanut, ruled out" inside the group of Latex would argue against a true allergy.

**Failed attempt.** Grouping by code, except for a list of generic codes, was rejected: an omission from that list would hide an allergen.

**Cost and stored data.** Eight bytes for each cached item. Charts of engine version 4 are unchanged.

**Test.** `ChartCompletenessTest#showsARefutationWhoseDisplayIsASynonym` and `#groupsFacts`.
