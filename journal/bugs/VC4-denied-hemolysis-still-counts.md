# VC4: Two denials of hemolysis still count as hemolysis

**Who found it.** A model tester of the chart's fixes, on a node.

**How it showed.** "Hemolysis (-)", and "Hemolysis:" with "None detected" in the next NTE, made a potassium of 6.8 evidence against its own alert.

**Cause.** `Hemolysis.WORD_END` discards the minus sign, and the bare term is an affirmation. `ResultSegments.reportsHemolysis` looks for a denial only in the previous line.

**Fix.** This was the third fix of the code, so one function, `Hemolysis.isReported`, now reads all of a result's comments, for HL7 and FHIR. It joins wrapped lines, reduces a list of interferences to its term, and accepts a clause that has only affirming words. A next clause that is only an answer, such as "-" or "none detected", denies it. An earlier condition denies it, as does an earlier denial unless the clause has its own subject or answer. Other clauses are remarks, which fixes VC5.

**Cost and stored data.** An unknown wording is no hemolysis, so it never argues against an alert. For 0.4.0's qualifiers, see FEED6.

**Test.** `HemolysisTest` has a table of model-written comments, and two properties: other sentences, and remarks in later clauses, change no reading.
