# TAB5, TAB8, TAB10: The chart's rows misstated drugs and allergies

**Who found it.** A model tester of 0.4.0.

**How it showed.** Two strengths of warfarin had one title and one answer. The banner said "Allergic to No known drug allergy". "Stopped" on an added drug retracted it, and left a negation that its author could not see.

**Cause.** A group stood for its first order, every allergy record for an allergen, and the list of own findings came only from the chart.

**Fix.** Each product of a group has its own answer, by the change to the chart's groups. A statement of no known allergy, by SNOMED CT code or by its text, is neutral. "Stopped" keeps the clinician's own entry, and their negations stay listed.

**Test.** `forms-browser.test.ts`.
