# VC4: Two denials of hemolysis still count as hemolysis

**Who found it.** A model tester of the chart's fixes, on a node.

**How it showed.** "Hemolysis (-)", and "Hemolysis:" with "None detected" in the next NTE, made a potassium of 6.8 evidence against its own alert.

**Cause.** `Hemolysis.WORD_END` discards the minus sign, and the bare term is an affirmation. `ResultSegments.reportsHemolysis` looks for a denial only in the previous line.

**Fix.** Open. Suggested: Read a lone minus sign as a denial, and join a line that ends with a colon to the next.

**Test.** Known issue: `Hl7ReaderTest#aMinusSignDeniesHemolysis`.
